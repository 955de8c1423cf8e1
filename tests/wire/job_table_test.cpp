#include "wire/job_table.hpp"

#include <gtest/gtest.h>

namespace orrery::wire {
namespace {

JobTable table_of(std::uint16_t machines, Duration age) {
  JobTable table{.age = age};
  for (MachineId id; id.value < machines; ++id.value) {
    table.machines.push_back({.job = 7, .incarnation = {100U + id.value}, .machine = id});
  }
  return table;
}

AgentId seated(JobTable& table, MachineId machine) {
  table.seat({.incarnation = {1}, .machine = machine});
  return table.machines[machine.value];
}

TEST(JobTable, ACutOffLauncherThatReplacesItsAgentNeverPassesTheMachineThatRejoined) {
  JobTable table = table_of(2, 0s);
  AgentId replaced = table.machines[1];
  replaced.replacements = UINT32_MAX;
  EXPECT_TRUE(seated(table, {1}).succeeds(replaced));
}

TEST(JobTable, ARejoinSucceedsTheHolderEvenIfTheInformantsClockIsBehind) {
  JobTable table = table_of(2, 1s);
  table.machines[1].seated_at = 9s;
  const AgentId holder = table.machines[1];
  EXPECT_TRUE(seated(table, {1}).succeeds(holder));
}

TEST(JobTable, AWitnessMakesUpForAnInformantThatIsBehind) {
  JobTable witness = table_of(3, 9s);
  const AgentId missed = seated(witness, {1});
  const AgentId moved = seated(witness, {2});
  JobTable table = table_of(3, 1s);
  const AgentId known = seated(table, {0});

  table.catch_up_with(witness);
  EXPECT_EQ(table.machines, (std::vector{known, missed, moved}));
  EXPECT_EQ(table.age, witness.age);
  EXPECT_TRUE(seated(table, {1}).succeeds(missed));
}

TEST(JobTable, CardsTravelWithIt) {
  JobTable table = table_of(2, 0s);
  table.ranks.push_back({});
  Cards& cards = table.cards.emplace_back();
  cards.addresses[++cards.further] = {{9}, 7};
  const JobTable copy = JobTable::decode(table.encode()).value();
  EXPECT_EQ(copy.cards.at(0).all().back(), cards.addresses[1]);
  EXPECT_EQ(copy.ranks, table.ranks);
}

TEST(JobTable, AWitnessFromAnotherJobIsIgnored) {
  JobTable other = table_of(2, 9s);
  for (AgentId& agent_id : other.machines) agent_id.job = 8;
  seated(other, {1});
  JobTable table = table_of(2, 1s);
  table.catch_up_with(other);
  EXPECT_EQ(table.encode(), table_of(2, 1s).encode());
}

TEST(JobTable, WitnessesAreTheNearestOtherMachines) {
  const JobTable wide = table_of(9, 0s);
  EXPECT_EQ(wide.witnesses_for({0}),
            (std::vector{wide.machines[1], wide.machines[2], wide.machines[8]}));
  const JobTable pair = table_of(2, 0s);
  EXPECT_EQ(pair.witnesses_for({0}), std::vector{pair.machines[1]});
}

TEST(JobTable, EachEngineIsAMachineWithRanksFromSlotZero) {
  JobTable table = table_of(3, 0s);
  for (const AgentId& agent_id : table.machines) {
    for (Slot slot; slot.value < 7; ++slot.value) table.ranks.push_back({agent_id.machine, slot});
  }
  table.engines = EngineMap::dividing(3, 7, 3);
  const JobTable engines = JobTable::decode(table.by_engine().encode()).value();
  EXPECT_EQ(engines.machines.size(), 9);
  EXPECT_EQ(engines.machine_count(), 3);
  EXPECT_EQ(engines.ranks[13], (PeerId{{7}, {0}}));
  EXPECT_EQ(engines.machines[7].address.port, 2);
  EXPECT_FALSE(is_start_under(engines.machines[1], engines.machines[7].incarnation));
  EXPECT_EQ(engines.by_machine().encode(), table.encode());

  for (const EngineMap impossible : {EngineMap{0, 1, 4}, {2, 2, 3}, {3, 2, 0}, {3, 2, 4}}) {
    table.engines = impossible;
    EXPECT_FALSE(JobTable::decode(table.encode()));
  }
}

TEST(JobTable, AnImpossibleAgeIsRefused) {
  EXPECT_EQ(JobTable::decode(table_of(2, 5s).encode()).value().age, 5s);
  EXPECT_FALSE(JobTable::decode(table_of(2, -1s).encode()));
  EXPECT_FALSE(JobTable::decode(table_of(2, Duration::max()).encode()));
}

}  // namespace
}  // namespace orrery::wire
