#include "core/pacing/fair_queue.hpp"

#include <gtest/gtest.h>

#include "base/bytes.hpp"

namespace orrery::core {
namespace {

TEST(FairQueue, OneThatIsHalfServedStaysAheadOfItsEqualsButNotOfShorterOnes) {
  FairQueue queue;
  queue.push(0, 4 * mebibyte);
  EXPECT_TRUE(queue.serve_in_part(2 * mebibyte));
  queue.push(1, 4 * mebibyte);
  queue.push(2, mebibyte);
  EXPECT_EQ(queue.pop(), 2);
  EXPECT_FALSE(queue.serve_in_part(2 * mebibyte));
  EXPECT_EQ(queue.pop(), 0);
  EXPECT_EQ(queue.pop(), 1);
}

TEST(FairQueue, ThoseThatWereServedEarlyStillCountAsSharing) {
  FairQueue queue;
  for (PoolIndex index = 0; index < 8; ++index) queue.push(index, mebibyte);
  for (int served = 0; served < 7; ++served) queue.pop();
  EXPECT_EQ(queue.sharers(), 8);
}

TEST(FairQueue, OneThatLeavesUnservedIsForgotten) {
  FairQueue queue;
  queue.push(0, mebibyte);
  for (int rest = 0; rest < 100; ++rest) queue.erase(queue.push(1, 256 * mebibyte));
  EXPECT_EQ(queue.sharers(), 1);
}

/// Had its share gone to the other, that would look overdue, with half of its bytes still to come.
TEST(FairQueue, OneThatLeavesNearlyServedPutsNoLongOneAheadOfAShortOne) {
  FairQueue queue;
  const FairQueue::Place first = queue.push(0, 256 * mebibyte);
  queue.push(1, 256 * mebibyte);
  EXPECT_TRUE(queue.serve_in_part(250 * mebibyte));
  queue.erase(first);
  EXPECT_TRUE(queue.serve_in_part(200 * mebibyte));
  queue.push(2, mebibyte);
  EXPECT_EQ(queue.front(), 2);
}

}  // namespace
}  // namespace orrery::core
