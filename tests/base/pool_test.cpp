#include "base/pool.hpp"

#include <gtest/gtest.h>

namespace orrery {
namespace {

struct Item {
  int value = 0;
  PoolIndex next = no_index;
};

std::vector<int> empty_out(PoolQueue& queue, Pool<Item>& pool) {
  std::vector<int> values;
  while (!queue.empty()) values.push_back(pool[queue.pop(pool)].value);
  return values;
}

TEST(Pool, ObjectsStayWhereTheyAreAsItGrows) {
  Pool<Item> pool;
  const Item* first = &pool[pool.add({7})];
  for (int value = 0; value < 1000; ++value) pool.add({value});
  EXPECT_EQ(&pool[0], first);
  EXPECT_EQ(first->value, 7);
  EXPECT_EQ(pool.size(), 1001);
}

TEST(Pool, ReusesAnIndexBeforeItGrows) {
  Pool<Item> pool;
  pool.add({0});
  const PoolIndex second = pool.add({1});
  pool.add({2});
  pool.remove(second);
  EXPECT_EQ(pool[second].value, 1);
  EXPECT_EQ(pool.add({3}), second);
  EXPECT_EQ(pool.extent(), 3);
}

TEST(Pool, StartsOverOnceEmpty) {
  Pool<Item> pool;
  for (int value = 0; value < 200; ++value) pool.add({value});
  EXPECT_EQ(pool[199].value, 199);
  for (PoolIndex index = 0; index < 200; ++index) pool.remove(index);
  EXPECT_EQ(pool.add({}), 0);
}

TEST(PoolQueue, PrependingKeepsTheOrderOfBoth) {
  Pool<Item> pool;
  PoolQueue earlier;
  PoolQueue later;
  for (const int value : {3, 4}) later.push(pool, pool.add({value}));
  for (const int value : {1, 2}) earlier.push(pool, pool.add({value}));
  later.prepend(pool, earlier);
  later.push(pool, pool.add({5}));
  EXPECT_TRUE(earlier.empty());
  EXPECT_EQ(empty_out(later, pool), (std::vector{1, 2, 3, 4, 5}));

  earlier.push(pool, pool.add({6}));
  later.prepend(pool, earlier);
  later.push(pool, pool.add({7}));
  EXPECT_EQ(empty_out(later, pool), (std::vector{6, 7}));
}

}  // namespace
}  // namespace orrery
