#include "rank/memory/copy_pool.hpp"

#include <gtest/gtest.h>
#include <malloc.h>

#include <algorithm>
#include <vector>

namespace orrery::rank {
namespace {

TEST(CopyPool, BlocksFitClosely) {
  CopyPool pool(mebibyte);
  for (std::size_t length = 0; length < 70'000; length += 1 + length / 100) {
    std::byte* block = pool.take(length);
    EXPECT_GE(::malloc_usable_size(block), length);
    EXPECT_LE(::malloc_usable_size(block), length + length / 4 + 96);
    pool.give_back({block, length});
  }
}

TEST(CopyPool, ReusesBlocks) {
  CopyPool pool(1000);
  std::byte* block = pool.take(600);
  pool.give_back({block, 600});
  EXPECT_TRUE(pool.has_spare(590));
  EXPECT_EQ(pool.take(590), block);
  pool.give_back({block, 590});
}

TEST(CopyPool, SparesOfOldSizesDontAddUp) {
  CopyPool pool(1000);
  pool.give_back({pool.take(600), 600});
  pool.give_back({pool.take(900), 900});
  EXPECT_FALSE(pool.has_spare(600));
  EXPECT_TRUE(pool.has_spare(900));
}

TEST(CopyPool, LongCopiesOfAnyLengthUseTheSamePages) {
  CopyPool pool(64 * mebibyte);
  std::byte* first = pool.take(8 * mebibyte);
  pool.give_back({first, 8 * mebibyte});
  for (std::size_t length = 300'000; length < 4 * mebibyte; length += length / 3) {
    const std::array copies{pool.take(length), pool.take(length)};
    for (std::byte* copy : copies) {
      EXPECT_TRUE(copy >= first && copy + length <= first + 8 * mebibyte) << length;
      pool.give_back({copy, length});
    }
  }
}

TEST(CopyPool, ALongCopyThatFitsNoGapIsMadeAllTheSame) {
  CopyPool pool(8 * mebibyte);
  std::vector<ByteSpan> kept;
  std::vector<ByteSpan> gaps;
  for (int pair = 0; pair < 4; ++pair) {
    kept.emplace_back(pool.take(mebibyte), mebibyte);
    gaps.emplace_back(pool.take(mebibyte), mebibyte);
    std::ranges::fill(kept.back(), std::byte{1});
  }
  for (const ByteSpan gap : gaps) pool.give_back(gap);
  const ByteSpan wide{pool.take(3 * mebibyte), 3 * mebibyte};
  std::ranges::fill(wide, std::byte{2});
  pool.give_back(wide);
  for (const ByteSpan copy : kept) {
    EXPECT_EQ(std::ranges::count(copy, std::byte{1}), std::ssize(copy));
    pool.give_back(copy);
  }
}

}  // namespace
}  // namespace orrery::rank
