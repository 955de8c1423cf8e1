#include "rank/spin_lock.hpp"

#include <gtest/gtest.h>

#include <mutex>

namespace orrery::rank {
namespace {

TEST(SpinLock, AHolderThatGivesWayBetweenSlicesStarvesNobody) {
  SpinLock lock;
  bool served = false;
  std::unique_lock held(lock);
  const std::jthread waiter([&] {
    const std::lock_guard taken(lock);
    served = true;
  });
  for (int slice = 0; slice < 5000 && !served; ++slice) {
    std::this_thread::sleep_for(200us);
    lock.give_way();
  }
  EXPECT_TRUE(served);
  held.unlock();
}

}  // namespace
}  // namespace orrery::rank
