#include "base/hole_list.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

namespace orrery {
namespace {

class HoleListTest : public testing::Test {
 protected:
  HoleListTest() { holes.add(memory); }

  ByteSpan take(std::size_t length) {
    auto* start = static_cast<std::byte*>(holes.take(length));
    return {start, start != nullptr ? length : 0};
  }

  std::vector<std::byte> memory = std::vector<std::byte>(2 * HoleList::room_unit);
  HoleList holes;
};

TEST_F(HoleListTest, BlocksNeverOverlapAndJoinUpInAnyOrder) {
  std::mt19937 random(1);
  std::vector<ByteSpan> blocks;
  for (ByteSpan block = take(1); !block.empty(); block = take(1 + random() % 5000)) {
    std::ranges::fill(block, static_cast<std::byte>(block.size()));
    blocks.push_back(block);
  }
  std::ranges::shuffle(blocks, random);
  for (const ByteSpan block : blocks) {
    ASSERT_EQ(std::ranges::count(block, static_cast<std::byte>(block.size())), block.size());
    holes.add(block);
  }
  EXPECT_EQ(holes.room(), memory.size());
  EXPECT_EQ(take(memory.size()).data(), memory.data());
  EXPECT_EQ(holes.take(1), nullptr);
}

TEST_F(HoleListTest, SmallHolesAreNoRoom) {
  std::vector<ByteSpan> blocks(memory.size() / kibibyte);
  for (ByteSpan& block : blocks) block = take(kibibyte);
  for (std::size_t place = 0; place < blocks.size(); ++place) {
    if (place % 100 != 0) holes.add(blocks[place]);
  }
  EXPECT_EQ(holes.room(), 0);
}

}  // namespace
}  // namespace orrery
