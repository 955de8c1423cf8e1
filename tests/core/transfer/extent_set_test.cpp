#include "core/transfer/extent_set.hpp"

#include <gtest/gtest.h>

#include <bitset>
#include <random>

namespace orrery::core {
namespace {

TEST(ExtentSet, AgreesWithAMapOfBytes) {
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    ExtentSet set;
    std::bitset<128> bytes;
    for (int step = 0; step < 20; ++step) {
      const wire::Extent extent{random() % 100, random() % 20};
      const auto mask = std::bitset<128>((1U << extent.length) - 1) << extent.address;
      ASSERT_EQ(set.overlaps(extent), (bytes & mask).any());
      if (step % 2 != 0) continue;
      set.add(extent);
      bytes |= mask;
    }
  }
}

TEST(ExtentSet, KnowsItsPages) {
  ExtentSet set;
  set.add({page_bytes + 8, 8});
  EXPECT_TRUE(set.shares_a_page_with({page_bytes - 1, 2}));
  EXPECT_TRUE(set.shares_a_page_with({2 * page_bytes - 1, 1}));
  EXPECT_FALSE(set.shares_a_page_with({page_bytes - 1, 1}));
  EXPECT_FALSE(set.shares_a_page_with({2 * page_bytes, 1}));
}

}  // namespace
}  // namespace orrery::core
