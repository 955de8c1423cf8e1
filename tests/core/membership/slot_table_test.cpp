// Records that are kept in runs must read as they would from an array.
#include <random>

#include "core/membership/ledger_lines.hpp"
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

using wire::MemberState;

constexpr std::uint16_t slots = 300;

wire::Slot any_slot(std::mt19937& random) {
  return {static_cast<std::uint16_t>(random() % slots)};
}

core::Member member_in(wire::Slot slot, bool has_left) {
  return {.incarnation = wire::incarnation_of({.incarnation = {77}}, slot, 0),
          .state = has_left ? MemberState::left : MemberState::present,
          .vouched = true};
}

TEST(SlotTable, FoldingChangesNoRecord) {
  std::mt19937 random(1);
  core::Members table;
  std::vector<core::Member> array(slots);
  table.make({slots - 1});
  for (int step = 0; step < 3000; ++step) {
    const wire::Slot slot = any_slot(random);
    ASSERT_EQ(table[slot], array[slot.value]);
    table[slot] = array[slot.value] = member_in(slot, random() % 8 != 0);
    if (step % 40 == 0) table.fold();
    std::size_t next = 0;
    table.for_each_run([&](core::SlotRange range, const core::Member& member) {
      ASSERT_EQ(range.first.value, std::exchange(next, range.last.value + 1));
      ASSERT_EQ(member, array[range.first.value]);
      ASSERT_EQ(member.state, array[range.last.value].state);
    });
    ASSERT_EQ(next, slots);
  }
}

TEST(SlotTable, LeaversFormOneRun) {
  core::Members table;
  for (wire::Slot slot; slot != wire::no_slot; ++slot.value) {
    table.make(slot) = member_in(slot, true);
    table.fold();
  }
  std::size_t runs = 0;
  table.for_each_run([&](core::SlotRange, const core::Member&) { ++runs; });
  EXPECT_LT(runs, 100);
}

using States = std::map<wire::Slot, MemberState>;

struct LedgerFile {
  /// Every state that the file has been in since this was last cleared.
  std::vector<std::vector<wire::LedgerLine>> history;
  std::vector<wire::LedgerLine> lines;
  core::LedgerLines writer{[this](std::size_t number, const wire::LedgerLine& line) {
    lines.resize(std::max(lines.size(), number + 1));
    lines[number] = line;
    history.push_back(lines);
  }};

  States open(const std::vector<wire::LedgerLine>& earlier) {
    lines = earlier;
    States states;
    for (const wire::LedgerLine& line : writer.open(earlier, {.kind = wire::LedgerKind::start})) {
      EXPECT_EQ(line.incarnation, member_in(line.peer.slot, true).incarnation);
      for (auto [slot, last] = core::range_of(line); slot <= last; ++slot.value)
        EXPECT_TRUE(states.emplace(slot, line.state).second);
    }
    return states;
  }
  void write(wire::Slot slot, MemberState state) {
    history.clear();
    writer.write({.kind = wire::LedgerKind::member,
                  .state = state,
                  .peer = {{1}, slot},
                  .incarnation = member_in(slot, true).incarnation},
                 {});
  }
};

TEST(LedgerLines, ASuccessorReadsTheOldOrTheNewAfterAnyWrite) {
  std::mt19937 random(2);
  auto file = std::make_unique<LedgerFile>();
  States states = file->open({});
  for (int step = 0; step < 1500; ++step) {
    const wire::Slot slot{static_cast<std::uint16_t>(random() % 20)};
    const States before = states;
    states[slot] = random() % 4 == 0 ? MemberState::present : MemberState::left;
    file->write(slot, states[slot]);
    ASSERT_EQ(LedgerFile().open(file->lines), states);
    for (const std::vector<wire::LedgerLine>& lines : file->history) {
      const States read = LedgerFile().open(lines);
      ASSERT_TRUE(read == before || read == states);
    }
    if (file->history.empty() || step % 10 != 0) continue;
    const auto at_death = file->history[random() % file->history.size()];
    file = std::make_unique<LedgerFile>();
    states = file->open(at_death);
  }
}

TEST(LedgerLines, EndpointsThatComeAndGoTakeAFewLines) {
  LedgerFile file;
  file.open({});
  for (wire::Slot slot; slot.value < 1000; ++slot.value) {
    file.write(slot + 1, MemberState::present);
    file.write(slot, MemberState::left);
  }
  EXPECT_LT(file.lines.size(), 8);
}

// The checks would be slow among so many.
TEST(Leavers, ANewLinkAndANewAgentBothKnowEachOfThousands) {
  World world({.machines = 8});
  constexpr Site far = 4;  // It is no neighbour of machine 1.
  std::vector<Process*> leavers;
  for (int count = 0; count < 1000; ++count) {
    leavers.push_back(world.agent(1).attach(wire::no_slot));
    if (count != 500) leavers.back()->leave();
    world.run_for(1ms);
  }
  const auto expect_known_at = [&](Site site) {
    for (Process* each : leavers) {
      const core::Member* member = world.agent(site).engine().directory().find(each->id());
      ASSERT_NE(member, nullptr);
      EXPECT_EQ(member->incarnation, each->incarnation());
      EXPECT_EQ(member->state, each == leavers[500] ? MemberState::present : MemberState::left);
    }
    EXPECT_LT(world.agent(site).ledger().size(), 30);
  };
  world.rank(far).send(world.rank(1).id(), {});
  world.run_for(1s);
  expect_known_at(far);
  world.crash(far, true);
  world.replace_agent(far);
  expect_known_at(far);
  EXPECT_LT(world.agent(1).ledger().size(), 30);
}

}  // namespace
}  // namespace orrery::sim
