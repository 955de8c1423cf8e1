// An agent that has one name left for the machines of other jobs.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

/// The first client has sent the server a message and left, and its machine is gone.
class LastName : public testing::Test {
 protected:
  LastName() {
    world.agent(0).engine().directory().restore({wire::machine_limit - 2}, {.job = 1});
    EXPECT_EQ(world.outcome(greet(first)), Cause::none);
  }

  void end_first_job() {
    EXPECT_EQ(world.outcome(first.leave()), Cause::none);
    world.crash(1, true);
    world.run_for(40s);
  }
  const Operation& greet(Process& client) {
    const Operation& resolved = client.resolve(world.rank(0));
    EXPECT_EQ(world.outcome(resolved), Cause::none);
    return client.send(resolved.report->peer, {});
  }
  wire::PeerId receive() {
    const Operation& received = world.rank(0).receive(wire::any_peer, {});
    EXPECT_EQ(world.outcome(received), Cause::none);
    return received.done() ? received.report->peer : wire::any_peer;
  }
  bool name_is_free() { return world.agent(0).engine().directory().vacancies() > 0; }

  Simulated world{{.machines = 1, .strangers = 2}};
  Process& first = *world.agent(1).occupant({0});
  Process& second = *world.agent(2).occupant({0});
};

TEST_F(LastName, GoesToTheNextClient) {
  const wire::PeerId name = receive();
  end_first_job();
  // Unlike a simulated process, the library remembers nothing of a sender that is in no group.
  world.rank(0).standings.erase(name);
  ASSERT_EQ(world.outcome(greet(second)), Cause::none);
  EXPECT_EQ(receive(), name);
  EXPECT_TRUE(world.rank(0).reports.empty());
  const Operation& answer = second.receive(wire::any_peer, {});
  EXPECT_EQ(world.outcome(world.rank(0).send(name, {})), Cause::none);
  EXPECT_EQ(world.outcome(answer), Cause::none);
}

TEST_F(LastName, IsFreeUnderTheNextAgentToo) {
  receive();
  end_first_job();
  world.crash(0, true);
  Process& survivor = *world.replace_agent(0).attach({0}, true);
  catch_up(survivor);
  EXPECT_EQ(world.outcome(greet(second)), Cause::none);
  receive();
}

TEST_F(LastName, IsReportedFreeToTheLibraryByBothAgents) {
  const std::vector names{receive().machine};
  EXPECT_TRUE(world.rank(0).vacancies.empty());
  end_first_job();
  EXPECT_EQ(world.rank(0).vacancies, names);
  world.crash(0, true);
  EXPECT_EQ(world.replace_agent(0).attach({0}, true)->vacancies, names);
}

TEST_F(LastName, IsKeptWhileAMessageWaits) {
  end_first_job();
  EXPECT_FALSE(name_is_free());
  Operation& claim = world.rank(0).receive(wire::any_peer, {.mode = wire::ReceiveMode::claim});
  world.run_for(2s);
  EXPECT_FALSE(name_is_free());
  EXPECT_EQ(world.outcome(world.rank(0).receive_claimed(claim, 8)), Cause::none);
  world.run_for(2s);
  EXPECT_TRUE(name_is_free());
}

TEST_F(LastName, IsKeptFromItsAddressUntilItsGroupIsDropped) {
  Process& server = world.rank(0);
  const wire::PeerId name = receive();
  ASSERT_EQ(world.outcome(server.resolve(first)), Cause::none);
  end_first_job();
  EXPECT_FALSE(name_is_free());
  server.enroll(name, {1});
  world.run_for(2s);
  EXPECT_FALSE(name_is_free());
  EXPECT_EQ(world.outcome(server.send(name, {})), Cause::peer_left);
  server.library().matcher().execute(
      wire::EnrollCommand{.change = wire::Enrolment::dismiss, .peer = name, .context = {1}});
  world.run_for(2s);
  EXPECT_TRUE(name_is_free());
}

TEST_F(LastName, IsKeptOnceAnEventHasUsedIt) {
  receive();
  Outage& cut = world.cut({1});
  world.run_for(5s);
  world.heal(cut);
  world.run_for(3s);
  catch_up(world.rank(0));
  catch_up(first);
  end_first_job();
  EXPECT_FALSE(name_is_free());
}

}  // namespace
}  // namespace orrery::sim
