#include <gtest/gtest.h>
#include <sys/stat.h>

#include <algorithm>
#include <random>

#include "rank/memory/arena.hpp"

namespace orrery::rank {
namespace {

bool holds_only(ByteView bytes, std::byte value) {
  return std::ranges::count(bytes, value) == std::ssize(bytes);
}

std::uint64_t resident_bytes() {
  struct stat status {};
  ::fstat(Arena::of_this_process(Operation::allocate).value()->file().get(), &status);
  return static_cast<std::uint64_t>(status.st_blocks) * 512;
}

TEST(RangeAllocator, JoinsNeighboursAndKeepsAlignment) {
  RangeAllocator ranges(1000);
  EXPECT_EQ(ranges.take(10, 1), 0);
  EXPECT_EQ(ranges.take(100, 100), 100);
  EXPECT_EQ(ranges.take(80, 64), 256) << "the gap of 90 is too short once aligned";
  EXPECT_EQ(ranges.take(90, 1), 10);
  EXPECT_EQ(ranges.take(700, 1), std::nullopt);
  ranges.give_back({256, 336});
  ranges.give_back({0, 10});
  ranges.give_back({100, 200});
  const auto all = ranges.give_back({10, 100});
  EXPECT_EQ(all.end - all.start, 1000);
  EXPECT_EQ(ranges.take(1000, 1), 0);
}

TEST(Allocation, IsZeroedApartFromOthersAndGivenBack) {
  std::mt19937 random(1);
  std::vector<Allocation> live(100);
  for (int step = 0; step < 3000; ++step) {
    const std::size_t index = random() % live.size();
    const auto mark = static_cast<std::byte>(index + 1);
    ASSERT_TRUE(holds_only(live[index].bytes(), mark));
    const std::size_t length = random() % (step % 3 == 0 ? 20'000 : 700);
    live[index] = Allocation::create(length).value();
    const ByteSpan bytes = live[index].bytes();
    ASSERT_EQ(bytes.size(), length);
    ASSERT_EQ(reinterpret_cast<std::uintptr_t>(bytes.data()) % (length < 4096 ? 64 : 4096), 0);
    ASSERT_TRUE(holds_only(bytes, {}));
    std::ranges::fill(bytes, mark);
  }
  live.clear();
  EXPECT_EQ(resident_bytes(), 0);
}

TEST(Allocation, SmallOnesSharePages) {
  std::vector<Allocation> live(1024);
  for (Allocation& allocation : live) {
    allocation = Allocation::create(40).value();
    allocation.bytes()[0] = std::byte{1};
  }
  EXPECT_LE(resident_bytes(), 2 * mebibyte);
  EXPECT_EQ(live.back().bytes().data() - live.front().bytes().data(), 1023 * 64);
}

}  // namespace
}  // namespace orrery::rank
