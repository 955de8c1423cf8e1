// Every short history of a slot, told by every choice of its rosters, with another route's fact at
// every place among those.
#include "core/membership/member_facts.hpp"

#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace orrery::core {
namespace {

using wire::MemberState;
using Kind = MemberEvent::Kind;

constexpr wire::Slot slot{3};

/// The truth about a rank's slot at one moment, and what its agent would say of it.
struct Seat {
  struct Start {
    Incarnation incarnation;
    MemberState state = MemberState::present;  ///< It is unknown if the start never was.
  };

  static wire::AgentId agent_number(std::uint32_t number) {
    return {.incarnation = {(number + std::uint64_t{1}) << 40}, .replacements = number};
  }

  /// The letters are for a stop, a death, a leave, a restart and a new agent. False if the slot is
  /// in no state for that.
  bool undergo(char step) {
    if (step == 'a') return replace_agent(), true;
    if ((step == 'r') == (frame.state == MemberState::present)) return false;
    if (step == 's') ++frame.life.value;
    if (step == 'd' || step == 'l')
      starts.back().state = frame.state = step == 'd' ? MemberState::dead : MemberState::left;
    if (step == 'd') {
      death = {.slot = slot,
               .incarnation = starts.back().incarnation,
               .seniority = wire::Seniority::under(agent, frame.generation)};
    }
    if (step == 'l') leaver = {starts.back().incarnation, agent.replacements};
    if (step == 'r') restart();
    return true;
  }
  void restart() {
    if (frame.state != MemberState::dead) {
      earlier.push_back(frame);
      if (frame.state == MemberState::left) earlier.back().state = MemberState::left_earlier;
    }
    frame = {.state = MemberState::present,
             .slot = slot,
             .generation = static_cast<std::uint16_t>(frame.generation + 1),
             .life = {static_cast<std::uint16_t>(frame.life.value + 1)}};
    starts.push_back({wire::incarnation_of(agent, slot, frame.generation)});
  }
  void replace_agent() {
    agent = agent_number(agent.replacements + 1);
    earlier.clear();
    frame = {.state = frame.state, .slot = slot};
    const bool survives = frame.state == MemberState::present;
    if (survives) starts.back().state = MemberState::dead;
    starts.push_back({wire::incarnation_of(agent, slot, 0),
                      survives ? MemberState::present : MemberState::unknown});
    if (survives || frame.state == MemberState::dead) return;
    frame.state = MemberState::left_under_predecessor;
    frame.leaver = wire::in_other_slot(leaver.first, -slot.value);
    frame.agents_since = agent.replacements - leaver.second;
  }

  [[nodiscard]] std::vector<Fact> roster() const {
    std::vector<Fact> facts;
    if (death && !wire::is_start_under(agent, death->incarnation)) facts.emplace_back(*death);
    facts.insert(facts.end(), earlier.begin(), earlier.end());
    facts.emplace_back(frame);
    return facts;
  }
  [[nodiscard]] std::size_t place_of(Incarnation incarnation) const {
    return std::ranges::find(starts, incarnation, &Start::incarnation) - starts.begin();
  }

  wire::AgentId agent = agent_number(0);
  wire::MemberFrame frame{.state = MemberState::present, .slot = slot};
  std::vector<wire::MemberFrame> earlier;
  std::optional<wire::DeathNoticeFrame> death;
  std::pair<Incarnation, std::uint32_t> leaver;  ///< The last, and the number of its agent.
  std::vector<Start> starts{{wire::incarnation_of(agent, slot, 0)}};
};

/// Another machine's agent, which checks each event against the truth.
struct Witness {
  void learn(const Fact& fact, const Seat& truth) {
    const Joined joined = join(member, fact, {.agent = agent, .slot = slot, .is_rank = true});
    for (const MemberEvent& event : joined.events) {
      move_on_to(event.member, truth);
      losses += event.kind == Kind::lost;
      if (event.kind != Kind::settled || event.member.lost != Cause::none) continue;
      // A leaver's successor is reported before it is known to be away.
      EXPECT_NE(truth.starts.at(truth.place_of(member.incarnation)).state, MemberState::dead);
    }
    move_on_to(joined.member, truth);
  }
  void move_on_to(const Member& next, const Seat& truth) {
    const std::size_t from = truth.place_of(member.incarnation);
    const std::size_t to = truth.place_of(next.incarnation);
    ASSERT_LT(to, truth.starts.size()) << "that start never was";
    EXPECT_LE(from, to) << "it has gone back to an earlier start";
    EXPECT_TRUE(from == to || member.lost != Cause::none || member.state == MemberState::left)
        << "a start has ended without a loss or a leave";
    EXPECT_TRUE(next.state != MemberState::left || truth.starts[to].state == MemberState::left)
        << "it has taken a start for a leaver that was none";
    member = next;
  }
  void read_roster(const Seat& truth) {
    if (agent != truth.agent) learn(fact::Silent{Cause::peer_died}, truth);
    agent = truth.agent;
    for (const Fact& fact : truth.roster()) learn(fact, truth);
  }

  wire::AgentId agent = Seat::agent_number(0);
  Member member = Member::presumed(agent, slot, 0);
  int losses = 0;
};

void tell(const std::vector<Seat>& moments, unsigned rosters, const Fact& other, std::size_t at) {
  Witness witness;
  for (std::size_t moment = 0; moment < moments.size(); ++moment) {
    const Seat& truth = moments[moment];
    // A pong lists a life only once that has ended.
    const bool may_come =
        !std::holds_alternative<fact::Evicted>(other) ||
        (witness.member.can_be_lost() && witness.agent == truth.agent &&
         (witness.member.life != truth.frame.life || truth.frame.state == MemberState::dead));
    if (moment == at && may_come) witness.learn(other, truth);
    if (moment + 1 == moments.size() || (rosters >> moment & 1) != 0) witness.read_roster(truth);
  }
  const Seat& truth = moments.back();
  const Member known = witness.member;
  if (truth.frame.state == MemberState::present) {
    EXPECT_EQ(known.incarnation, truth.starts.back().incarnation);
    EXPECT_TRUE(known.can_be_lost() && !known.evicted && !known.stream_is_behind);
  } else {
    EXPECT_NE(known.state, MemberState::present);
  }
  const int losses = witness.losses;
  witness.read_roster(truth);
  EXPECT_EQ(witness.losses, losses) << "a repeated roster was news";
  EXPECT_EQ(witness.member.incarnation, known.incarnation);
}

/// Returns how many orders it has tried.
std::size_t tell_all_that_follow(const std::vector<Seat>& moments, const std::string& history) {
  std::size_t orders = 0;
  for (const Fact& other : {Fact{fact::Named{}}, Fact{fact::Silent{Cause::peer_unreachable}},
                            Fact{fact::Evicted{Cause::peer_stopped}}, Fact{fact::Refilled{}}}) {
    for (unsigned rosters = 0; rosters < 1U << history.size(); ++rosters) {
      for (std::size_t at = 0; at < moments.size(); ++at, ++orders) {
        tell(moments, rosters, other, at);
        if (!testing::Test::HasFailure()) continue;
        ADD_FAILURE() << history << ", rosters " << rosters << ", fact " << other.index() << " at "
                      << at;
        return orders;
      }
    }
  }
  for (const char step : std::string_view(history.size() < 6 ? "sdlra" : "")) {
    std::vector<Seat> longer = moments;
    longer.push_back(moments.back());
    if (longer.back().undergo(step) && !testing::Test::HasFailure())
      orders += tell_all_that_follow(longer, history + step);
  }
  return orders;
}

TEST(MemberFacts, TellTheTruthInEveryOrder) {
  EXPECT_GT(tell_all_that_follow({Seat{}}, ""), 1'000'000);
}

}  // namespace
}  // namespace orrery::core
