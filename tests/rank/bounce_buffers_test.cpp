#include "rank/memory/bounce_buffers.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <vector>

namespace orrery::rank {
namespace {

class Bouncing : public testing::Test {
 protected:
  std::vector<std::byte> memory = std::vector<std::byte>(BounceBuffers::total_bytes);
  BounceBuffers buffers{memory};
  std::vector<std::byte> payload = std::vector<std::byte>(5000, std::byte{1});
};

TEST_F(Bouncing, ACopyThatIsKeptIsNeverOverwritten) {
  const ByteView kept = buffers.copy(payload);
  std::ranges::fill(payload, std::byte{2});
  for (int count = 0; count < 10'000; ++count) buffers.give_back(buffers.copy(payload));
  EXPECT_EQ(std::ranges::count(kept, std::byte{1}), payload.size());
}

TEST_F(Bouncing, AStreamTouchesOnlyWhatItsWindowNeeds) {
  std::deque<ByteView> window;
  for (int count = 0; count < 10'000; ++count) {
    window.push_back(buffers.copy(payload));
    ASSERT_LT(window.back().data(), &memory[3 * BounceBuffers::chunk_bytes]);
    if (window.size() < 20) continue;
    buffers.give_back(window.front());
    window.pop_front();
  }
}

TEST_F(Bouncing, WhenAllAreInUseThereIsNoCopyUntilAChunkIsFree) {
  std::vector<ByteView> copies;
  for (ByteView copy; !(copy = buffers.copy(payload)).empty();) copies.push_back(copy);
  EXPECT_GT(copies.size() * payload.size(), BounceBuffers::total_bytes * 9 / 10);
  for (const ByteView copy : copies) buffers.give_back(copy);
  EXPECT_FALSE(buffers.copy(payload).empty());
}

TEST_F(Bouncing, WithoutMemoryThereIsNoCopy) {
  EXPECT_TRUE(BounceBuffers({}).copy(payload).empty());
}

}  // namespace
}  // namespace orrery::rank
