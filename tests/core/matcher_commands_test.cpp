// A rank that scribbles may name any ticket, and must harm no operation of anybody else's.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

/// The forger shares a machine with the receiver. The parameter is the sender's rank, which is of
/// that machine too or of another. The world's checks see to it that no bytes go astray.
class Forgery : public testing::TestWithParam<std::size_t> {
 protected:
  static constexpr std::uint64_t length = 4 * mebibyte;

  Forgery() {
    world.talk(sender, receiver);
    // As if it had many messages of its own to answer.
    forger.endpoint().answers_due = 10'000;
  }

  /// False if the agent would end the forger for it.
  template <typename Command>
  bool forge(const Command& command) {
    bool understood = false;
    forger.agent().take_commands(forger, [&] {
      understood = forger.agent().engine().command(forger.endpoint(), bytes_of(command));
    });
    return understood;
  }
  /// Every ticket that a recent frame of the sender's machine can have had, and some to come.
  std::vector<wire::WaitingSend> guesses() {
    world.run_for(1ms);
    const std::uint64_t received =
        forger.agent().engine().directory()[sender.id().machine].link.received;
    std::vector<wire::WaitingSend> sends;
    for (std::uint64_t ticket = received - std::min<std::uint64_t>(received, 400);
         ticket < received + 400; ++ticket) {
      sends.push_back({sender.id(), {}, sender.incarnation(), {ticket}});
    }
    return sends;
  }
  void expect_delivery(const Operation& send) {
    world.run_for(100ms);
    EXPECT_FALSE(send.done());
    EXPECT_EQ(world.outcome(receiver.receive(sender.id(), {.length = send.buffer.length})),
              Cause::none);
    EXPECT_EQ(world.outcome(send), Cause::none);
    EXPECT_TRUE(sender.reports.empty() && receiver.reports.empty());
  }

  Simulated world{{.machines = 2, .ranks_per_machine = 3}};
  Process& forger = world.rank(0);
  Process& receiver = world.rank(1);
  Process& sender = world.rank(GetParam());
};
INSTANTIATE_TEST_SUITE_P(Sender, Forgery, testing::Values(2, 3));

TEST_P(Forgery, FinishesNoSendToAnotherRank) {
  const Operation& send = sender.send(receiver.id(), {.length = length});
  for (const wire::WaitingSend& guess : guesses()) {
    for (const Cause cause : {Cause::none, Cause::cancelled})
      ASSERT_TRUE(forge(wire::FinishCommand{.cause = cause, .send = guess}));
  }
  expect_delivery(send);
}

TEST_P(Forgery, PullsNoSendToAnotherRank) {
  const Operation& send = sender.send(receiver.id(), {.length = length});
  for (const wire::WaitingSend& guess : guesses()) {
    for (const std::uint64_t wanted : {std::uint64_t{0}, std::uint64_t{8}, 100 * kibibyte}) {
      // The forger is dead to the world's checks, which know of no such request.
      forger.endpoint().alive = false;
      const wire::Extent buffer =
          forger.memory.add({.length = wanted, .target = std::vector<std::byte>(wanted)});
      ASSERT_TRUE(forge(wire::PullCommand{
          .proposal = Protocol::pull, .send = guess, .length = wanted, .buffer = buffer}));
      ASSERT_TRUE(world.run_until([&] { return forger.endpoint().unfinished == 0; }, 1s, 20us));
      const auto is_zero = [](std::byte byte) { return byte == std::byte{}; };
      ASSERT_TRUE(std::ranges::all_of(forger.memory.bytes(buffer), is_zero));
      forger.memory.remove(buffer);
    }
  }
  expect_delivery(send);
}

TEST_P(Forgery, AcknowledgesNoMessageThatHasNotArrived) {
  const std::vector<wire::WaitingSend> early = guesses();
  for (const wire::WaitingSend& guess : early)
    ASSERT_TRUE(forge(wire::FinishCommand{.send = guess}));
  // It leaves before the sender's machine reads those, and is one that must wait for its receive.
  expect_delivery(sender.send(receiver.id(), {.protocol = Protocol::eager, .synchronous = true}));
}

TEST_P(Forgery, FetchesNoHeadStartOfAnotherRanksMessage) {
  const Operation& send = sender.send(receiver.id(), {.length = length});
  for (const wire::WaitingSend& guess : guesses())
    ASSERT_TRUE(forge(wire::PrefetchCommand{.send = guess, .length = UINT64_MAX}));
  expect_delivery(send);
  EXPECT_EQ(forger.endpoint().head_starts.peak_bytes(), 0);
}

TEST_P(Forgery, IsEndedForWhatNoMatcherWrites) {
  const wire::WaitingSend send{sender.id(), {}, sender.incarnation()};
  const wire::WaitingSend nowhere{{{500}, {0}}};
  EXPECT_FALSE(forge(wire::DecisionCommand{}));
  EXPECT_FALSE(forge(wire::FinishCommand{.cause = Cause::peer_died, .send = send}));
  EXPECT_FALSE(forge(wire::FinishCommand{.cause = static_cast<Cause>(200), .send = send}));
  EXPECT_FALSE(forge(wire::FinishCommand{.send = nowhere}));
  EXPECT_FALSE(forge(wire::PrefetchCommand{.send = nowhere}));
  EXPECT_FALSE(forge(wire::PullCommand{.send = nowhere}));
  EXPECT_FALSE(forge(wire::PullCommand{.send = send, .length = 8, .buffer = {0, 9}}));
  EXPECT_FALSE(forge(wire::InvitationCommand{.invitation = wire::Invitation::payloads}));
  EXPECT_FALSE(forge(wire::WatchCommand{.machine = nowhere.source.machine}));
  world.talk(sender, receiver);
}

}  // namespace
}  // namespace orrery::sim
