// Ranks that are stopped before they attach. The checks know only of processes that have attached.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

class EarlyStop : public testing::Test {
 protected:
  void pause_for(Duration length) {
    world.agent(1).engine().rank_paused({.stopped = 1});
    world.run_for(length);
    world.agent(1).engine().rank_paused({.stopped = 0});
  }

  World world{{.machines = 2, .attached = false}};
  Process& peer = *world.agent(0).attach({0});
  const wire::PeerId late{{1}, {0}};
};

TEST_F(EarlyStop, IsHarmlessIfItIsBrief) {
  const Operation& receive = peer.receive(late, {});
  for (int count = 0; count < 3; ++count) {
    pause_for(2s);
    world.run_for(4s);
  }
  world.agent(1).attach({0})->send(peer.id(), {});
  world.run_for(10ms);
  EXPECT_TRUE(receive.succeeded());
  EXPECT_TRUE(peer.reports.empty());
}

TEST_F(EarlyStop, FailsOperationsInTimeAndEndsWithAReturn) {
  const Operation& receive = peer.receive(late, {});
  pause_for(4500ms);
  EXPECT_TRUE(receive.ended_with(Cause::peer_stopped));
  world.run_for(1s);
  ASSERT_EQ(peer.reports.size(), 2);
  EXPECT_EQ(peer.reports.back().change, PeerChange::resumed);

  Process& rank = *world.agent(1).attach({0});
  catch_up(peer);
  catch_up(rank);
  const Operation& greeting = rank.receive(peer.id(), {});
  peer.send(late, {});
  world.run_for(10ms);
  EXPECT_TRUE(greeting.succeeded());
}

}  // namespace
}  // namespace orrery::sim
