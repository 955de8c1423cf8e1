// Wildcards follow the events that their rank has had, while later ones wait for a stuck store.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

class WithheldNews : public testing::Test {
 protected:
  Process& restart_writer() {
    world.kill(world.rank(1));
    world.run_for(100ms);
    Process& successor = *world.agent(1).attach({0});
    world.run_for(100ms);
    return successor;
  }
  void get_stuck(Process& writer) {
    target.agent().hold_up(target, 2s);
    writer.access(target.id(), exposing.region, {wire::AccessMode::write});
    world.run_for(100ms);
    EXPECT_TRUE(target.stuck_at);
  }
  void SetUp() override { world.talk(world.rank(1), target); }

  Simulated world{{.machines = 2}};
  Process& target = world.rank(0);
  const Operation& exposing = target.expose(page_bytes);
};

TEST_F(WithheldNews, AnOlderEventsAcknowledgementDoesNotCoverALossThatWasTold) {
  restart_writer();
  Process& writer = restart_writer();
  get_stuck(writer);
  writer.leave();
  world.run_for(100ms);
  world.kill(writer);
  world.restart_leaver(writer);
  world.run_for(100ms);
  ASSERT_EQ(target.reports.size(), 4);
  target.acknowledge(target.reports[1]);
  EXPECT_EQ(world.outcome(target.receive(wire::any_peer, {}), 100ms), Cause::peer_died);
}

TEST_F(WithheldNews, TwoLossesThatWaitFailNoWildcardOnceTheOneBeforeIsAcknowledged) {
  get_stuck(restart_writer());
  restart_writer();
  restart_writer();
  ASSERT_EQ(target.reports.size(), 2);
  catch_up(target);
  const Operation& wildcard = target.receive(wire::any_peer, {});
  EXPECT_EQ(world.outcome(wildcard, 500ms), Cause::timed_out);
  world.run_for(2s);
  EXPECT_TRUE(wildcard.ended_with(Cause::peer_died));
}

/// The new agent of the writer's machine is not told of the leave before the store has landed.
TEST(LeaveBehindAStuckStore, DoesNotWaitForTheWritersMachineOnceItHasFailed) {
  Simulated world{{.machines = 3, .ranks_per_machine = 2, .network = {.latency = 5ms}}};
  world.meets = {late_errors_in_holdups};
  Process& target = world.rank(0);
  const Operation& exposing = target.expose(page_bytes);
  world.talk(world.rank(2), target);
  world.talk(target, world.rank(4));
  target.agent().hold_up(target, 7s);
  world.rank(2).access(target.id(), exposing.region, {wire::AccessMode::write});
  world.run_for(100ms);
  ASSERT_TRUE(target.stuck_at);
  world.cut({2});
  const Operation& leave = target.leave();
  world.run_for(100ms);
  world.crash(1, true);
  world.replace_agent(1).attach({0});
  EXPECT_EQ(world.outcome(leave, 8s), Cause::peer_unreachable);
  EXPECT_LT(world.now() - target.holdups.back().second, 10ms);
}

}  // namespace
}  // namespace orrery::sim
