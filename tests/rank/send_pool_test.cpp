#include "rank/memory/send_pool.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>

namespace orrery::rank {
namespace {

class SendPoolTest : public testing::Test {
 protected:
  ByteSpan take(std::size_t length) {
    ByteSpan copy = pool.take(length);
    while (copy.empty() && pool.grow()) copy = pool.take(length);
    return copy;
  }

  SendPool pool = SendPool::create(4 * mebibyte).value();
};

TEST_F(SendPoolTest, ACopyThatIsKeptIsNeverOverwritten) {
  std::mt19937 random(1);
  std::array<ByteSpan, 30> kept;
  for (int count = 0; count < 10'000; ++count) {
    const std::size_t place = random() % kept.size();
    if (const ByteSpan copy = kept.at(place); !copy.empty()) {
      ASSERT_EQ(std::ranges::count(copy, std::byte(place)), std::ssize(copy));
      pool.give_back(copy);
    }
    kept.at(place) = take(1 + random() % (std::size_t{2} << random() % 17));
    ASSERT_TRUE(pool.holds(kept.at(place)));
    std::ranges::fill(kept.at(place), std::byte(place));
  }
}

TEST_F(SendPoolTest, AStreamTouchesOnlyWhatItsWindowNeeds) {
  std::deque<ByteView> window;
  for (int count = 0; count < 10'000; ++count) {
    window.emplace_back(take(5000));
    ASSERT_LT(window.back().data(), &pool.bytes()[9 * SendPool::chunk_bytes]);
    if (window.size() < 20) continue;
    pool.give_back(window.front());
    window.pop_front();
  }
}

TEST_F(SendPoolTest, WhenAllIsInUseThereIsNoCopyUntilAChunkIsFree) {
  std::vector<ByteView> copies;
  for (ByteView copy; !(copy = take(5000)).empty();) copies.push_back(copy);
  EXPECT_GT(copies.size() * 5000, pool.bytes().size() * 9 / 10);
  for (const ByteView copy : copies) pool.give_back(copy);
  EXPECT_FALSE(take(256 * kibibyte).empty());
}

TEST_F(SendPoolTest, LongPayloadsLeaveRoomForShortOnes) {
  std::size_t taken = 0;
  for (const std::size_t length : {256 * kibibyte, 64 * kibibyte}) {
    ASSERT_TRUE(pool.wants(length, Protocol::automatic));
    while (pool.wants(length, Protocol::automatic)) taken += take(length).size();
  }
  EXPECT_LE(taken, pool.bytes().size() / 4);
  EXPECT_TRUE(pool.wants(8 * kibibyte, Protocol::automatic));
  EXPECT_TRUE(pool.wants(256 * kibibyte, Protocol::eager));
  EXPECT_FALSE(pool.wants(8, Protocol::pull));
}

}  // namespace
}  // namespace orrery::rank
