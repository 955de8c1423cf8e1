// A leaver whose flush waits for a receive.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

/// The parameter is the number of the leaver's peer: of its own machine, or of the other.
class LastSend : public testing::TestWithParam<std::size_t> {
 protected:
  void begin_leave() {
    leaver.stop_receiving();
    leaver.begin_flush(true);
  }

  Simulated world{{.machines = 2, .ranks_per_machine = 2}};
  Process& leaver = world.rank(0);
  Process& peer = world.rank(GetParam());
};

TEST_P(LastSend, FailsTheReceivesThatCannotMatchAndLeavesItsMessagesReceivable) {
  const Operation& waiting = peer.receive(leaver.id(), {.tag = {1}});
  const Operation& wildcard = peer.receive(wire::any_peer, {.tag = {1}});
  const Operation& send = leaver.send(peer.id(), {.protocol = Protocol::pull});
  begin_leave();
  EXPECT_EQ(world.outcome(waiting), Cause::peer_left);
  EXPECT_EQ(world.outcome(world.rank(3).receive(leaver.id(), {})), Cause::peer_left);
  EXPECT_FALSE(wildcard.done());
  EXPECT_EQ(world.outcome(peer.receive(leaver.id(), {})), Cause::none);
  EXPECT_EQ(world.outcome(send), Cause::none);
  EXPECT_EQ(world.outcome(leaver.leave()), Cause::none);
}

TEST_P(LastSend, IsToldBehindTheMessagesThatWaitForTheLink) {
  world.talk(leaver, peer);
  const Operation& receive = peer.receive(leaver.id(), {.tag = {1}});
  Outage& cut = world.cut({0});
  for (int count = 0; count < 5000; ++count) leaver.send(peer.id(), {});
  leaver.send(peer.id(), {.tag = {1}});
  begin_leave();
  world.run_for(200ms);
  world.heal(cut);
  EXPECT_EQ(world.outcome(receive), Cause::none);
  EXPECT_EQ(world.outcome(peer.receive(leaver.id(), {.tag = {1}})), Cause::peer_left);
}

TEST_P(LastSend, ADeathIsALossToAPeerThatHasNotHadPeerLeft) {
  world.talk(leaver, peer);
  ASSERT_EQ(world.outcome(leaver.send(peer.id(), {})), Cause::none);
  const Operation& wildcard = peer.receive(wire::any_peer, {.tag = {1}});
  begin_leave();
  world.run_for(1s);
  world.kill(leaver);
  EXPECT_EQ(world.outcome(wildcard), Cause::peer_died);
  catch_up(peer);
  EXPECT_EQ(world.outcome(peer.receive(leaver.id(), {})), Cause::peer_died);
}

TEST_P(LastSend, NoCancelPassesTheNewsThatItsReceiveHasAskedFor) {
  world.talk(leaver, peer);
  begin_leave();
  world.run_for(1s);
  Operation& receive = peer.receive(leaver.id(), {});
  peer.cancel(receive);
  EXPECT_EQ(world.outcome(receive), Cause::peer_left);
}

TEST_P(LastSend, ADeathIsALossToAPeerThatHasTakenAllItsMessages) {
  world.talk(leaver, peer);
  begin_leave();
  ASSERT_EQ(world.outcome(peer.receive(leaver.id(), {})), Cause::peer_left);
  const Operation& wildcard = peer.receive(wire::any_peer, {});
  world.run_for(1s);
  world.kill(leaver);
  EXPECT_EQ(world.outcome(wildcard), Cause::peer_died);
}

INSTANTIATE_TEST_SUITE_P(Leaving, LastSend, testing::Values(1, 2));

struct PlainHost final : core::MatcherHost {
  Copy copy_out(const wire::CompletionReport& /*report*/, ByteView /*payload*/,
                std::size_t /*length*/) override {
    return Copy::pending;
  }
  void note_tentative(wire::RequestId /*request*/) override {}
  void complete(const wire::CompletionReport& report) override { causes.push_back(report.cause); }
  void submit(ByteView command) override {
    if (static_cast<wire::CommandKind>(command.front()) == wire::CommandKind::echo) ++echoes;
  }

  std::vector<Cause> causes;
  int echoes = 0;
};

TEST(LastSendAndACancel, TheCancelOfAWaitingReceiveAwaitsTheAgentsAnswer) {
  for (const Cause answer : {Cause::peer_left, Cause::none}) {
    constexpr wire::PeerId leaver{{1}, {0}};
    PlainHost host;
    wire::MatcherStatus status{};
    core::Matcher matcher(host, status, mebibyte);
    const auto tell = [&](Cause obstacle, std::uint8_t is_done_sending) {
      matcher.apply(bytes_of(wire::NewsNotice{.begins = 1}));
      matcher.apply(bytes_of(wire::StandingNotice{
          .obstacle = obstacle, .peer = leaver, .is_done_sending = is_done_sending}));
      matcher.apply(bytes_of(wire::NewsNotice{}));
    };
    tell(Cause::none, 0);
    matcher.execute(wire::ReceiveCommand{.source = leaver});
    tell(Cause::none, 1);
    matcher.execute(wire::CancelCommand{});
    tell(answer, answer != Cause::none);
    for (; host.echoes > 0; --host.echoes) matcher.apply(bytes_of(wire::EchoNotice{}));
    EXPECT_EQ(host.causes, std::vector{answer != Cause::none ? answer : Cause::cancelled});
  }
}

TEST(LastSendAtTheCap, FailsOnlyTheReceivesForWhichNothingIsHeldBack) {
  for (const std::size_t number : {1, 2}) {
    Simulated world{{.machines = 2, .ranks_per_machine = 2, .settings = {.envelope_limit = 16}}};
    Process& leaver = world.rank(0);
    Process& peer = world.rank(number);
    constexpr std::uint64_t count = 200;
    for (std::uint64_t tag = 1; tag <= count; ++tag) leaver.send(peer.id(), {.tag = {tag}});
    const Operation& vain = peer.receive(leaver.id(), {});
    leaver.stop_receiving();
    leaver.begin_flush(true);
    ASSERT_EQ(world.outcome(vain), Cause::peer_left);
    for (std::uint64_t tag = count; tag > 0; --tag) {
      ASSERT_EQ(world.outcome(peer.receive(leaver.id(), {.tag = {tag}})), Cause::none);
      ASSERT_EQ(world.outcome(peer.receive(leaver.id(), {.tag = {tag}})), Cause::peer_left);
    }
  }
}

}  // namespace
}  // namespace orrery::sim
