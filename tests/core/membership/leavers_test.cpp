// An endpoint that stays, and serves one further endpoint after another.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

TEST(Leavers, AServerForgetsThemButNotOneWhoseMessageWaits) {
  Simulated world({.machines = 2});
  Process& server = world.rank(0);
  std::vector<wire::PeerId> clients;
  for (int count = 0; count < 300; ++count) {
    Process& client = *world.agent(count % 2).attach(wire::no_slot);
    clients.push_back(client.id());
    ASSERT_EQ(world.outcome(client.send(server.id(), {})), Cause::none);
    if (count != 1) {
      ASSERT_EQ(world.outcome(server.receive(client.id(), {})), Cause::none);
    }
    ASSERT_EQ(world.outcome(client.leave()), Cause::none);
    world.run_for(5ms);
  }
  const core::Endpoint& kept = *world.agent(0).engine().endpoints().in(server.id().slot);
  EXPECT_LT(kept.matcher.known.size(), 100);
  EXPECT_LT(std::ranges::count_if(
                clients, [&](wire::PeerId client) { return kept.peers[client].was_heard; }),
            100);
  EXPECT_EQ(world.outcome(server.receive(clients[1], {})), Cause::none);
  for (const wire::PeerId client : clients) {
    EXPECT_EQ(world.outcome(server.receive(client, {})), Cause::peer_left);
    EXPECT_EQ(world.outcome(server.send(client, {})), Cause::peer_left);
  }
}

}  // namespace
}  // namespace orrery::sim
