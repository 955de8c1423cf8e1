#include "core/message/backlog_grace.hpp"

#include <gtest/gtest.h>

#include "core/simulated.hpp"

namespace orrery::core {
namespace {

constexpr Instant start{1h};

BacklogGrace after_burst(int messages, std::uint64_t length) {
  BacklogGrace grace;
  for (int count = 0; count < messages; ++count) grace.add(length, start);
  return grace;
}

TEST(BacklogGrace, LastsTwoMicrosecondsLongerForEachMessage) {
  const BacklogGrace grace = after_burst(10'000, 700);
  EXPECT_TRUE(grace.lasts(start + backlog_allowed + 19ms));
  EXPECT_FALSE(grace.lasts(start + backlog_allowed + 20ms));
}

TEST(BacklogGrace, LongPayloadsGetNone) {
  EXPECT_FALSE(after_burst(10'000, 4096).lasts(start));
}

TEST(BacklogGrace, AQuickFloodSavesNoneUpForLater) {
  BacklogGrace grace = after_burst(100, 700);
  for (int count = 0; count < 100'000; ++count) {
    grace.add(700, start);
    grace.remove(700);
  }
  EXPECT_FALSE(grace.lasts(start + backlog_allowed + 1ms));
}

/// The burst takes 14 ms of the link, which is longer than `backlog_allowed`.
TEST(BacklogGrace, ABurstThatKeepsThePaceLeavesNoPayloadBehind) {
  sim::Simulated world({.network = {.bytes_per_microsecond = 400, .socket_bytes = 4 * mebibyte}});
  sim::Process& sender = world.rank(0);
  sim::Process& receiver = world.rank(1);
  world.talk(sender, receiver);
  std::vector<const sim::Operation*> receives;
  for (int count = 0; count < 8000; ++count) {
    const std::uint64_t length = count % 2 == 0 ? 1300 : 16;
    receives.push_back(&receiver.receive(sender.id(), {.length = length}));
    sender.send(receiver.id(), {.length = length});
  }
  world.run_for(1s);
  for (const sim::Operation* receive : receives) {
    ASSERT_TRUE(receive->succeeded());
    ASSERT_EQ(receive->report->protocol, Protocol::eager);
  }
}

}  // namespace
}  // namespace orrery::core
