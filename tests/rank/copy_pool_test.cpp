#include "rank/memory/copy_pool.hpp"

#include <gtest/gtest.h>
#include <malloc.h>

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

}  // namespace
}  // namespace orrery::rank
