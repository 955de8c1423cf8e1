#include <mutex>
#include <thread>

#include "core/local/fake_pair.hpp"
#include "sim/world/random.hpp"

namespace orrery::core {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Receiving = FakePair;

/// What the agent sets aside for a ring, as core/protocol/admission.cpp has it.
constexpr std::uint64_t budget_for(std::uint64_t capacity) {
  return capacity / 4 * 9;
}

TEST_F(Receiving, ARankThatKeepsEnoughSendsItsSendersToTheAgentUntilItHasRoom) {
  for (const std::size_t length : {0, 8, 65, 500, 1024}) {
    std::size_t count = 0;
    for (; count < 1000 && sender.commands.empty(); ++count) {
      send(std::string(length, 'x'));
      if (!sender.engine->busy()) continue;
      receiver.engine->poll();
      sender.engine->poll();
    }
    receiver.engine->poll();
    EXPECT_LE(receiver.usage.unexpected_bytes.get(), budget_for(capacity));
    EXPECT_LE(receiver.usage.ring_envelopes.get(), budget_for(capacity) / cache_line_bytes);
    ASSERT_GT(relay(), 0);
    send("while it is full");
    EXPECT_EQ(relay(), 1);
    EXPECT_EQ(received(capacity).size(), count + 1);

    send("opens it again");
    EXPECT_EQ(relay(), 1);
    EXPECT_EQ(send("ring").cause(), Cause::none);
    EXPECT_EQ(received().size(), 2);
  }
}

TEST_F(Receiving, ASendThatHadBegunWhenTheRingWasShutIsStillRead) {
  const std::uint32_t admitted = header().admitted;
  for (int round = 0; round < 2; ++round) {
    send_numbers(ring_messages);
    receiver.engine->poll();
  }
  ASSERT_EQ(header().admitted, 0);
  header().admitted = admitted;
  const std::string longest(wire::PairMemory::payload_limit_for(capacity), 'x');
  ASSERT_EQ(send(longest).cause(), Cause::none);
  EXPECT_EQ(received(capacity).back(), longest);
}

TEST_F(Receiving, ASenderThatIgnoresTheShuttingLosesItsRing) {
  const std::uint32_t admitted = header().admitted;
  for (int count = 0; count < 1000; ++count) {
    header().admitted = admitted;
    send("text");
    receiver.engine->poll();
  }
  EXPECT_LE(receiver.usage.unexpected_peak_bytes.get(), budget_for(capacity));
}

TEST_F(Receiving, WhatADeadSenderLeftInTheRingComesBeforeTheNewsOrNotAtAll) {
  const Request& waiting = receiver.receive(sender.self);
  const std::string number = std::to_string(waiting.id.value);
  send("awaited");
  send("unexpected");
  receiver.acknowledge(receiver.lose(sender.self, Cause::peer_died));
  EXPECT_THAT(receiver.history, ElementsAre(number, "lost"));
  EXPECT_EQ(waiting.text(), "awaited");
  EXPECT_THAT(receiver.take_all(wire::any_peer), IsEmpty());
}

TEST_F(Receiving, EachSendOfAStoppedRankIsEitherKeptOrLeftToTheAgentToFail) {
  ASSERT_EQ(send("succeeded").cause(), Cause::none);
  offer("failed");
  receiver.lose(sender.self, Cause::peer_stopped);
  EXPECT_FALSE(send("too late").report);
  receiver.acknowledge(receiver.bring_back(sender.self));
  EXPECT_THAT(received(), ElementsAre("succeeded"));
}

TEST_F(Receiving, AClaimedMessageGoesBackToItsPlaceAmongThoseOfBothWays) {
  const std::vector<std::string> texts{"ring 1", "agent 2", "ring 3", "ring 4", "agent 5"};
  for (Tag tag; tag.value < texts.size(); ++tag.value) {
    const std::string& text = texts[tag.value];
    send(text, {.protocol = text[0] == 'a' ? Protocol::eager : Protocol::automatic, .tag = tag});
    relay();
  }
  for (const std::uint64_t tag : {3, 1, 0})
    receiver.receive(sender.self, {.mode = ReceiveMode::claim, .tag = {tag}});
  receiver.lose(sender.self, Cause::peer_stopped);
  receiver.acknowledge(receiver.bring_back(sender.self));
  EXPECT_EQ(received(), texts);
}

TEST_F(Receiving, TheNewsOfALeaveDoesNotOvertakeTheRing) {
  const Request& waiting = receiver.receive(sender.self);
  send("first");
  send("second");
  sender.engine->leave({});
  sender.status.thread = 0;
  receiver.direct(wire::Directive::left, sender.self);
  EXPECT_EQ(waiting.text(), "first");
  EXPECT_THAT(received(), ElementsAre("second"));
  EXPECT_EQ(receiver.receive(sender.self).cause(), Cause::peer_left);
}

TEST_F(Receiving, ARankThatLeavesEndsEveryOfferWhetherItHasReadItOrNot) {
  const Request& kept = offer("kept");
  receiver.engine->poll();
  const Request& unread = offer("unread");
  receiver.engine->stop_receiving();
  sender.engine->poll();
  EXPECT_EQ(kept.cause(), Cause::peer_left);
  EXPECT_EQ(unread.cause(), Cause::peer_left);
}

TEST_F(Receiving, AClosedContextFailsAnOfferWithItsValue) {
  receiver.report(wire::DirectiveReport{.directive = wire::Directive::context_closed, .value = 42});
  const Request& refused = offer("text");
  receiver.engine->poll();
  sender.engine->poll();
  EXPECT_EQ(refused.cause(), Cause::group_broken);
  EXPECT_EQ(refused.report.value().value, 42);
}

TEST_F(Receiving, AnEngineThatHasLostItsAgentTakesNoMoreSends) {
  send("unread");
  const std::uint32_t admitted = header().admitted;
  receiver.engine.reset();
  header().admitted = admitted;
  EXPECT_FALSE(send("text").report);
}

/// Under the address sanitizer, this also shows that neither rank leaves the pair's memory.
TEST_F(Receiving, AScribbledRingCostsNoMemoryAndNoMessageOfAnyOtherSender) {
  constexpr wire::PeerId bystander{{1}, {0}};
  sim::Random random(1);
  receiver_end.read_outcome = Cause::message_withdrawn;
  for (int round = 0; round < 200; ++round) {
    receiver.arrive(bystander, "before");
    for (int burst = 0; burst < 5; ++burst) {
      for (std::uint64_t count = random.below(40); count > 0; --count)
        send(std::string(random.below(300), 'x'), {.synchronous = random.one_in(4)});
      const ByteSpan bytes = pages.back().bytes();
      const std::uint64_t start = random.below(bytes.size());
      for (std::byte& byte : bytes.subspan(start, random.below(bytes.size() - start)))
        byte = static_cast<std::byte>(round % 2 == 0 || random.one_in(8) ? random.next() : 0);
      receiver.engine->poll();
      sender.engine->poll();
      ASSERT_LE(receiver.usage.ring_envelopes.get(), budget_for(capacity) / cache_line_bytes);
      ASSERT_LE(receiver.usage.unexpected_bytes.get(), budget_for(capacity));
    }
    receiver.acknowledge(receiver.lose(sender.self), true);
    receiver.acknowledge(receiver.bring_back(sender.self));
    ASSERT_THAT(receiver.take_all(wire::any_peer), ElementsAre("before"));
    sender.commands.clear();
    reconnect(capacity, false);
  }
  EXPECT_TRUE(std::ranges::all_of(
      sender.requests, [](const Request& request) { return request.cause() <= Cause::system; }));
}

/// The receiver falls behind now and then, so the ring fills up, is shut and opens again.
TEST_F(Receiving, MessagesCrossBetweenTwoThreadsInOrderWhicheverWayTheyTake) {
  constexpr int count = 20'000;
  const auto text_of = [](int number) { return std::to_string(number).append(number % 200, 'x'); };
  std::mutex mutex;
  std::vector<std::pair<std::uint32_t, std::string>> at_agent;
  std::atomic<int> delivered = 0;
  const std::jthread sending([&](const std::stop_token& stop) {
    for (int number = 0; !stop.stop_requested(); std::this_thread::yield()) {
      for (const int end = std::min(count, delivered + 500); number < end; ++number)
        send(text_of(number), {.synchronous = number % 97 == 0});
      sender.engine->poll();
      const std::lock_guard held(mutex);
      for (const auto& command : sender.take_commands<wire::SendCommand>())
        at_agent.emplace_back(command.sequence, sender.requests[command.request.value].buffer);
    }
  });
  const auto take_from_agent = [&] {
    const std::lock_guard held(mutex);
    return std::exchange(at_agent, {});
  };
  for (int number = 0; number < count; delivered = ++number) {
    const Request& receive = receiver.receive(sender.self, {}, 256);
    for (int polls = number % 1000 == 0 ? 100 : 0; polls-- > 0 || !receive.report;) {
      for (const auto& [sequence, text] : take_from_agent())
        receiver.arrive(sender.self, text, {.sequence = sequence});
      receiver.engine->poll();
      std::this_thread::yield();
    }
    ASSERT_EQ(receive.text(), text_of(number));
  }
}

}  // namespace
}  // namespace orrery::core
