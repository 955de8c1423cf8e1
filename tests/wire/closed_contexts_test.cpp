#include "wire/closed_contexts.hpp"

#include <gtest/gtest.h>

#include <random>

namespace orrery::wire {
namespace {

TEST(ClosedContexts, AgreeWithAPlainTable) {
  std::mt19937 random(1);
  constexpr std::uint32_t count = 64;
  constexpr std::uint32_t lowest = UINT32_MAX - count + 1;
  for (int trial = 0; trial < 200; ++trial) {
    ClosedContexts closed;
    std::array<std::optional<std::uint64_t>, count> plain;
    for (int step = 0; step < 20; ++step) {
      const std::uint32_t first = random() % count;
      const std::uint32_t last = std::min<std::uint32_t>(first + random() % 8, count - 1);
      const std::uint64_t value = random() % 2;
      closed.close({{lowest + first}, {lowest + last}, value});
      for (std::uint32_t at = first; at <= last; ++at) plain[at] = plain[at].value_or(value);
      for (std::uint32_t at = 0; at < count; ++at) ASSERT_EQ(closed.find({lowest + at}), plain[at]);
    }
  }
}

TEST(ClosedContexts, ConsecutiveOnesShareAnEntry) {
  ClosedContexts closed;
  for (const std::uint32_t context : {5, 7, 6, 8, 4}) closed.close({{context}, {context}, 1});
  std::vector<ClosedRun> runs;
  closed.for_each([&](const ClosedRun& run) { runs.push_back(run); });
  ASSERT_EQ(runs.size(), 1U);
  EXPECT_EQ(runs[0].first.value, 4U);
  EXPECT_EQ(runs[0].last.value, 8U);
}

}  // namespace
}  // namespace orrery::wire
