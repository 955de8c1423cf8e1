#include "team/shard_store.hpp"

#include <gtest/gtest.h>

namespace orrery::team {
namespace {

constexpr std::size_t length = 3 * mebibyte;

int calls_to_prepare(ShardStore& store, std::size_t count, std::size_t bytes) {
  int calls = 0;
  while (calls < 1000 && store.prepare(count, bytes)) ++calls;
  return calls;
}

TEST(ShardStore, PreparesMemoryInPiecesAndOnlyOnce) {
  ShardStore store;
  EXPECT_EQ(calls_to_prepare(store, 2, 0), 0);
  // Each shard takes an allocation and two pieces.
  EXPECT_EQ(calls_to_prepare(store, 2, length), 6);
  EXPECT_EQ(calls_to_prepare(store, 2, length), 0);
  EXPECT_EQ(calls_to_prepare(store, 2, 2 * length), 8);
}

TEST(ShardStore, ShardsTakeThePreparedMemoryFirst) {
  ShardStore store;
  calls_to_prepare(store, 2, length);
  const auto first = store.make({.length = 1}).value();
  const auto second = store.make({.length = 1}).value();
  EXPECT_NE(first, second);
  EXPECT_GE(first->memory.bytes().size(), length);
  EXPECT_GE(second->memory.bytes().size(), length);
  EXPECT_LT(store.make({.length = 1}).value()->memory.bytes().size(), length);
}

TEST(ShardStore, PreparingNeverWritesToMemoryThatHasBecomeAShard) {
  ShardStore store;
  ASSERT_TRUE(store.prepare(1, length));
  const SharedShard shard = store.make({.length = length}).value();
  std::ranges::fill(shard->bytes(), std::byte{7});
  store.put({}, shard);
  EXPECT_FALSE(store.prepare(2, length));
  // A transfer may still be reading a shard that has been dropped.
  store.drop({});
  calls_to_prepare(store, 2, length);
  EXPECT_EQ(std::ranges::count(shard->bytes(), std::byte{7}), std::ssize(shard->bytes()));
}

TEST(StreamingCopy, CopiesExactlyItsBytesAtAnyLengthAndAlignment) {
  std::vector<std::byte> source(4 * mebibyte + 100);
  for (std::size_t at = 0; at < source.size(); ++at) {
    source[at] = static_cast<std::byte>(1 + at % 251);
  }
  for (const std::size_t size : {0UL, 17UL, 4UL << 20, (4UL << 20) + 77}) {
    for (const auto& [from, to] : {std::pair(0, 0), std::pair(3, 16), std::pair(0, 5)}) {
      std::vector<std::byte> target(source.size());
      std::vector<std::byte> expected(source.size());
      const ByteView bytes = ByteView(source).subspan(from, size);
      std::ranges::copy(bytes, expected.begin() + to);
      copy_for_other_cores(target.data() + to, bytes, 4 * mebibyte);
      EXPECT_TRUE(target == expected) << size << " bytes from " << from << " to " << to;
    }
  }
}

}  // namespace
}  // namespace orrery::team
