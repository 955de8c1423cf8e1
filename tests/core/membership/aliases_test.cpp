// Slots that pass from one further endpoint to another, which has nothing to do with it.
#include <ranges>

#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

wire::PeerId name_of(Process& other, Process& namer) {
  const Operation& resolved = namer.resolve(other);
  EXPECT_TRUE(resolved.succeeded());
  return resolved.report->peer;
}

Process& survive(World& world, Site site) {
  world.crash(site, true);
  Process& survivor = *world.replace_agent(site).attach({0}, true);
  world.run_for(1s);
  return survivor;
}

/// Gives the site an agent whose only free slot is the first after its rank's.
void use_up_slots(World& world, Site site) {
  for (wire::Slot slot{1}; slot != wire::no_slot; ++slot.value) {
    world.agent(site).ledger().push_back(
        {.kind = wire::LedgerKind::member,
         .state = wire::MemberState::left,
         .peer = {world.agent(site).agent_id().machine, slot},
         .generation = static_cast<std::uint16_t>(slot.value == 1 ? 0 : 0xfff8)});
  }
  survive(world, site);
}

Cause outcome(World& world, const Operation& operation) {
  world.run_for(20ms);
  return operation.done() ? operation.report->cause : Cause::timed_out;
}

TEST(Aliases, AnEndpointOfAMachineThatRejoinedIsNobodysSuccessor) {
  for (const bool leaves : {false, true}) {
    Simulated world({.machines = 2});
    Process& rank = world.rank(0);
    Process& first = *world.agent(1).attach(wire::no_slot);
    const wire::PeerId first_name = name_of(first, rank);
    ASSERT_EQ(world.outcome(first.send(rank.id(), {})), Cause::none);
    if (leaves) world.outcome(first.leave());
    world.crash(1, true);
    Process& second = *world.rejoin(1, 0).attach(wire::no_slot);
    ASSERT_EQ(second.id(), first.id());
    ASSERT_EQ(world.outcome(second.send(rank.id(), {})), Cause::none);

    // It needs no acknowledgement, and doesn't get the first one's message.
    const wire::PeerId second_name = name_of(second, rank);
    const Operation& received = rank.receive(second_name, {});
    ASSERT_EQ(world.outcome(received), Cause::none);
    EXPECT_EQ(received.report->incarnation, second.incarnation());
    catch_up(rank);
    EXPECT_EQ(world.outcome(rank.receive(first_name, {})), leaves ? Cause::none : Cause::peer_died);

    Process& survivor = survive(world, 0);
    catch_up(survivor);
    EXPECT_EQ(world.outcome(survivor.send(first_name, {})),
              leaves ? Cause::peer_left : Cause::peer_died);
    EXPECT_EQ(world.outcome(survivor.send(second_name, {})), Cause::none);
  }
}

TEST(Aliases, AnAddressOfThisMachinesLastStartIsHistoryAndNoMistake) {
  Simulated world({.machines = 2});
  const Process& further = *world.agent(1).attach(wire::no_slot);
  world.crash(1, true);
  world.rejoin(1, 0);
  EXPECT_EQ(world.outcome(world.rank(1).resolve(further)), Cause::peer_died);
}

// The checks know nothing of the endpoints that are pretended to have left.
TEST(Aliases, ALeaversSlotIsUsedAgainUnderAnotherName) {
  World world({.machines = 2});
  use_up_slots(world, 1);
  Process& remote = world.rank(0);
  Process& local = world.rank(1);
  for (Process* rank : {&remote, &local}) catch_up(*rank);
  const std::size_t reports = remote.reports.size() + local.reports.size();

  std::vector<std::tuple<Process*, wire::PeerId, Incarnation>> senders;
  for (int tenant = 0; tenant < 3; ++tenant) {
    Process& further = *world.agent(1).attach(wire::no_slot);
    EXPECT_EQ(world.agent(1).attach(wire::no_slot), nullptr);
    for (Process* rank : {&remote, &local}) {
      ASSERT_EQ(outcome(world, further.send(rank->id(), {})), Cause::none);
      senders.emplace_back(rank, name_of(further, *rank), further.incarnation());
    }
    if (tenant == 2) break;
    ASSERT_EQ(outcome(world, further.leave()), Cause::none);
  }
  for (const auto& [rank, name, incarnation] : senders | std::views::reverse) {
    const Operation& received = rank->receive(name, {});
    ASSERT_EQ(outcome(world, received), Cause::none);
    EXPECT_EQ(received.report->peer, name);
    EXPECT_EQ(received.report->incarnation, incarnation);
    const bool is_present = incarnation == std::get<Incarnation>(senders.back());
    EXPECT_EQ(outcome(world, rank->send(name, {})), is_present ? Cause::none : Cause::peer_left);
  }
  EXPECT_EQ(remote.reports.size() + local.reports.size(), reports);

  // The names last under a new agent.
  Process& neighbour = survive(world, 1);
  const Process& further = *world.agent(1).attach({1}, true);
  EXPECT_EQ(further.id(), std::get<wire::PeerId>(senders.back()));
  world.run_for(20ms);
  for (Process* rank : {&remote, &neighbour}) catch_up(*rank);
  for (std::size_t index = 0; index < senders.size(); ++index) {
    Process& rank = index % 2 == 0 ? remote : neighbour;
    EXPECT_EQ(outcome(world, rank.send(std::get<wire::PeerId>(senders[index]), {})),
              index >= 4 ? Cause::none : Cause::peer_left);
  }
}

/// A later tenure says that all earlier tenants have left, to a machine that has missed their ends.
TEST(Aliases, ADeadEndpointsSlotIsNotUsedAgain) {
  World world({.machines = 2});
  use_up_slots(world, 1);
  world.kill(*world.agent(1).attach(wire::no_slot));
  world.run_for(1s);
  EXPECT_EQ(world.agent(1).attach(wire::no_slot), nullptr);
}

}  // namespace
}  // namespace orrery::sim
