#include "team/protocol/election.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace orrery::team {

void Election::open() {
  is_open_ = reconsider_ = environment_.is_member();
}

void Election::close() {
  is_open_ = reconsider_ = false;
  highest_ = {};
  stop_telling();
  leader_.reset();
  stand_at_ = never;
  failures_ = 0;
  lacked_quorum_ = false;
}

void Election::follow(Ballot ballot) {
  highest_ = std::max(highest_, ballot);
  if (!is_open_ || ballot.leader == environment_.self.rank) return;
  leader_ = ballot.leader;
  reconsider_ = false;
  stop_telling();
  const Instant backed_off_until = stand_at_;
  wait(leader_lease);
  if (still_lacks_quorum()) stand_at_ = std::max(stand_at_, backed_off_until);
}

void Election::yield_to(Ballot ballot) {
  highest_ = std::max(highest_, ballot);
  leader_ = ballot.leader;
  // A leader that is alive asks this member again within that time.
  wait(slowest_retry + candidate_interval);
}

void Election::back_off(Ending obstacle) {
  leader_.reset();
  const int factor = 1 << std::min(failures_++, 3);
  lacked_quorum_ = obstacle == Ending::no_quorum;
  if (lacked_quorum_) {
    // Another member may be better connected, and gets its turn only once the lease has run out.
    wait(factor * leader_lease + environment_.random_up_to(leader_lease));
    reconsider();  // Members may have returned too late for the ballot.
  } else {
    stand_at_ = environment_.now + factor * wait_for_suspects;
  }
}

void Election::depose(Rank rank) {
  if (leader_ != rank) return;
  leader_.reset();
  reconsider();
}

void Election::take_over_from(Rank rank) {
  if (is_open_ && leader_ == rank) stand_at_ = environment_.now;
}

std::optional<Ballot> Election::tick() {
  const bool leads = leader_ == environment_.self.rank;
  if (std::exchange(reconsider_, false) && !leads &&
      (!leader_ || environment_.suspects(*leader_))) {
    const Predecessors before = predecessors();
    tell(before.speaker);
    if (!still_lacks_quorum()) {
      stand_at_ = std::min(stand_at_, environment_.now + delay_behind(before));
    }
  }
  if (environment_.now >= tell_again_at_) tell(told_);
  if (environment_.now < stand_at_) return std::nullopt;
  stop_telling();
  stand_at_ = never;
  leader_ = environment_.self.rank;
  lacked_quorum_ = false;
  reachable_when_standing_ = count_reachable();
  return highest_ = {highest_.round + 1, environment_.self.rank};
}

/// It is repeated until a leader is heard, but not for each of a machine's ranks that is lost.
void Election::tell(Rank speaker) {
  if (speaker != told_) {
    tell_interval_ = repeat_interval;
  } else if (environment_.now < tell_again_at_) {
    return;
  }
  told_ = speaker;
  tell_again_at_ = speaker != no_rank ? environment_.now + tell_interval_ : never;
  tell_interval_ *= 2;
  if (speaker != no_rank) environment_.send(speaker, Revoke{});
}

void Election::stop_telling() {
  told_ = no_rank;
  tell_again_at_ = never;
}

Election::Predecessors Election::predecessors() const {
  const Layout& layout = environment_.layout();
  const Rank self = environment_.self.rank;
  const auto precedes = [&](Rank rank) {
    return rank < self && environment_.view->has_member(rank) && !environment_.suspects(rank);
  };
  Predecessors before;
  before.neighbours = std::ranges::count_if(environment_.neighbours(), precedes);
  const auto nearness = [&](Rank rank) { return std::pair(layout.distance(self, rank), rank); };
  for (int machine = 0; machine < layout.machine_count(); ++machine) {
    const std::vector<Rank>& ranks = layout.ranks_on(machine);
    const auto end = std::ranges::lower_bound(ranks, self);
    const auto first = std::find_if(ranks.begin(), end, precedes);
    if (first == end) continue;
    if (machine != layout.machine_of(self)) ++before.other_machines;
    if (before.speaker == no_rank || nearness(*first) < nearness(before.speaker)) {
      before.speaker = *first;
    }
  }
  return before;
}

std::size_t Election::count_reachable() const {
  return environment_.reachable(environment_.view->members).size();
}

bool Election::still_lacks_quorum() const {
  return lacked_quorum_ && count_reachable() <= reachable_when_standing_;
}

/// A leader that is only slow must not bring out more rivals than the hosts can bear, as each of
/// them makes first contacts. So the intervals grow too.
Duration Election::delay_behind(const Predecessors& before) {
  const auto turn =
      static_cast<int>(std::bit_width(before.other_machines) + std::bit_width(before.neighbours));
  if (turn == 0) return {};
  // It reaches nobody whom its speaker doesn't, and would wait for a stopped one as a leader too.
  const Duration for_speaker = before.neighbours > 0
                                   ? std::min<Duration>(phase_limit, environment_.patience / 4)
                                   : Duration{};
  return for_speaker + (turn * turn + 1) * candidate_interval / 2 +
         environment_.random_up_to(candidate_interval);
}

void Election::wait(Duration least) {
  stand_at_ = environment_.now + least + delay_behind(predecessors());
}

}  // namespace orrery::team
