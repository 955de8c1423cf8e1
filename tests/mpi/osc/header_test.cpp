// The locks in a window's header, with threads in place of neighbours.
#include <gtest/gtest.h>

#include <algorithm>
#include <thread>
#include <vector>

#include "mpi/osc/accumulate_lock.hpp"
#include "mpi/osc/near_lock.hpp"

namespace orrery::mpi::osc {
namespace {

struct WindowHeader : testing::Test {
  static constexpr int places = 4;

  WindowHeader() {
    // The ports and claims lie in the padding of the later elements too.
    std::ranges::fill(std::as_writable_bytes(std::span{memory}), std::byte{});
    header.places = places;
    for (Port& port : header.ports()) port.gate.open();
  }
  NearLock lock_of(int place) { return {header, place}; }

  std::vector<Header> memory{Header::length_for(places) / sizeof(Header) + 1};
  Header& header = memory.front();
};

TEST_F(WindowHeader, ClaimsHaveTheirTurnsInOrder) {
  ASSERT_TRUE(lock_of(3).request(Mode::shared));
  ASSERT_FALSE(lock_of(2).request(Mode::exclusive));
  ASSERT_FALSE(lock_of(0).request(Mode::shared));
  ASSERT_FALSE(lock_of(1).request(Mode::shared));
  EXPECT_FALSE(lock_of(2).has_turn(Mode::exclusive));
  EXPECT_FALSE(lock_of(3).release(Mode::shared));
  EXPECT_FALSE(lock_of(0).has_turn(Mode::shared));
  EXPECT_EQ(lock_of(2).use(), Use::none);
  ASSERT_TRUE(lock_of(2).has_turn(Mode::exclusive));
  EXPECT_EQ(lock_of(2).use(), Use::exclusive);
  lock_of(2).release(Mode::exclusive);
  EXPECT_TRUE(lock_of(1).has_turn(Mode::shared));
  EXPECT_TRUE(lock_of(0).has_turn(Mode::shared));
}

TEST_F(WindowHeader, TheOwnersQueueBarsClaimsAndHearsOfReleases) {
  ASSERT_TRUE(lock_of(0).request(Mode::exclusive));
  WindowLock queue;
  queue.request(9, Mode::shared, {});
  NearLock::bar(header, queue.use());
  EXPECT_TRUE(queue.decide({}, lock_of(0).use()).empty());
  EXPECT_TRUE(lock_of(0).release(Mode::exclusive));
  EXPECT_EQ(queue.decide({}, lock_of(0).use()).size(), 1);
  EXPECT_TRUE(lock_of(1).request(Mode::shared));
  EXPECT_FALSE(lock_of(1).release(Mode::shared));
  EXPECT_FALSE(lock_of(2).request(Mode::exclusive));
  EXPECT_FALSE(lock_of(2).has_turn(Mode::exclusive));
  queue.lose(3, Use::exclusive);
  EXPECT_EQ(queue.use(), Use::exclusive);
}

TEST_F(WindowHeader, ClaimsExcludeWhileTheirTicketsWrap) {
  constexpr int rounds = 300;
  header.tickets = -64 * 8;
  int count = 0;
  std::vector<std::jthread> threads(places);
  for (int place = 0; place < places; ++place) {
    threads[place] = std::jthread([&, lock = lock_of(place)]() mutable {
      for (int round = 0; round < rounds; ++round) {
        const Mode mode = round % 3 == 0 ? Mode::shared : Mode::exclusive;
        for (bool has_it = lock.request(mode); !has_it; has_it = lock.has_turn(mode))
          std::this_thread::sleep_for(std::chrono::microseconds(1));
        const int seen = count;
        std::this_thread::sleep_for(std::chrono::microseconds(1));
        EXPECT_EQ(count, seen);
        if (mode == Mode::exclusive) count = seen + 1;
        lock.release(mode);
      }
    });
  }
  threads.clear();
  EXPECT_EQ(count, places * rounds * 2 / 3);
}

TEST_F(WindowHeader, NobodyWaitsForASharerOfTheAccumulateLock) {
  AccumulateLock sharer(header, 0);
  AccumulateLock other(header, 1);
  sharer.lock_shared();
  EXPECT_FALSE(other.try_lock());
  sharer.unlock_shared();
  EXPECT_TRUE(other.try_lock());
}

TEST_F(WindowHeader, AHolderThatSleepsLosesTheAccumulateLockAndStoresNoMore) {
  if (!Gate::is_possible()) GTEST_SKIP() << "All accesses are records here.";
  AccumulateLock holder(header, 0);
  const std::array first{Cell{{1, 2}}};
  const std::array second{Cell{{3, 4}}};
  Cell cell{};
  ASSERT_TRUE(holder.try_lock());
  EXPECT_EQ(holder.store(&cell, first), 1);
  std::jthread([&] { EXPECT_TRUE(AccumulateLock(header, 1).try_lock()); }).join();
  EXPECT_EQ(holder.store(&cell, second), 0);
  EXPECT_EQ(cell, first[0]);
  holder.unlock();
  EXPECT_NE(header.accumulator, 0);
}

}  // namespace
}  // namespace orrery::mpi::osc
