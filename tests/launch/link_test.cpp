// The two ends of a link on one loop, with connections that the test makes and breaks.
#include "launch/link.hpp"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include "launch/verdict.hpp"

namespace orrery::launch {
namespace {

using testing::ElementsAre;

struct End {
  explicit End(EventLoop& loop)
      : link(loop, Link::Peer::remote, [this](const std::optional<Message>& message) {
          if (message) heard.push_back(message->status);
        }) {}

  void say(int number) { link.send({.kind = Message::Kind::failed, .status = number}); }

  std::vector<int> heard;
  Link link;
};

class Links : public testing::Test {
 protected:
  static void connect(End& one, End& other) {
    std::array<int, 2> ends{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    one.link.connect(Descriptor(ends[0]));
    other.link.connect(Descriptor(ends[1]));
  }

  void settle() {
    loop_.run_until([&] { return hub_.link.flushed() && machine_.link.flushed(); });
  }

  EventLoop loop_;
  End hub_{loop_};
  End machine_{loop_};
};

TEST_F(Links, WhatALostConnectionHeldArrivesOnceAndInOrder) {
  machine_.say(1);
  connect(hub_, machine_);
  hub_.say(7);
  // The first has arrived, and its acknowledgement is lost with the second.
  loop_.run_until([&] { return !hub_.heard.empty(); });
  machine_.say(2);
  connect(hub_, machine_);
  machine_.say(3);
  connect(hub_, machine_);
  settle();
  EXPECT_THAT(hub_.heard, ElementsAre(1, 2, 3));
  EXPECT_THAT(machine_.heard, ElementsAre(7));
}

TEST_F(Links, AMessageThatIsDamagedInAnyByteIsNotHeardAndComesAgain) {
  const Message message{.kind = Message::Kind::failed, .status = 5, .body{3, std::byte{1}}};
  const Frame sound = encode(message);
  for (std::size_t place = 0; place < sound->size(); ++place) {
    std::array<int, 2> ends{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    const Descriptor network(ends[1]);
    hub_.link.connect(Descriptor(ends[0]));
    std::vector damaged = *sound;
    damaged[place] ^= std::byte{0x10};
    ASSERT_EQ(::send(network.get(), damaged.data(), damaged.size(), 0), damaged.size());
    loop_.run_until([&] { return !hub_.link.socket() || !hub_.heard.empty(); });
    ASSERT_THAT(hub_.heard, ElementsAre()) << place;
    ASSERT_FALSE(hub_.link.ended()) << place;
  }
  machine_.link.send(sound);
  connect(hub_, machine_);
  settle();
  EXPECT_THAT(hub_.heard, ElementsAre(5));
}

TEST_F(Links, TheHubOfAnotherJobIsNotTakenForItsOwn) {
  connect(hub_, machine_);
  machine_.say(1);
  settle();
  End stranger(loop_);
  stranger.say(9);
  machine_.say(2);
  connect(stranger, machine_);
  loop_.run_until([&] { return machine_.link.ended(); });
  EXPECT_THAT(machine_.heard, ElementsAre());
  EXPECT_THAT(stranger.heard, ElementsAre());
}

TEST(Verdict, SuccessNeedsTheWordOfTheHubOrTheAgentsForEveryMachine) {
  const auto status = [](std::optional<wire::JobEnding> agent, Message::Kind hub) {
    Verdict verdict(true);
    if (agent) verdict.hear_agent(*agent);
    verdict.hear_hub({hub});
    return verdict.failure_or_doubt().value_or(Failure{0}).status;
  };
  using enum Message::Kind;
  EXPECT_EQ(status(wire::JobEnding{}, undecided), 0);
  EXPECT_EQ(status(std::nullopt, verdict), 0);
  EXPECT_EQ(status(std::nullopt, undecided), 1);
  EXPECT_EQ(status(wire::JobEnding{.incomplete = 1}, verdict), 0);
  EXPECT_EQ(status(wire::JobEnding{.incomplete = 1}, undecided), 1);
  EXPECT_EQ(status(wire::JobEnding{.incomplete = 1, .rejoined = 1}, verdict), 1);
  EXPECT_EQ(status(wire::JobEnding{.status = 42}, verdict), 42);
}

}  // namespace
}  // namespace orrery::launch
