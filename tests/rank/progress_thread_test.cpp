#include "rank/session/progress_thread.hpp"

#include <gtest/gtest.h>

#include <set>

#include "core/bypass/pair_receiver.hpp"
#include "rank/session/session_lock.hpp"

namespace orrery::rank {
namespace {

TEST(ProgressThread, RanksThatBeginAtDifferentTimesTickTogether) {
  constexpr Duration interval = core::PairReceiver::tick_interval;
  std::set<Instant> ticks;
  for (Instant now{1h}; now < Instant{1h} + interval; now += 10us) {
    const Instant tick = ProgressThread::next_tick(now);
    ASSERT_GE(tick - now, interval / 2);
    ASSERT_LE(tick - now, interval * 3 / 2);
    ASSERT_EQ(ProgressThread::next_tick(tick + 1ms), tick + interval);
    ticks.insert(tick);
  }
  EXPECT_LE(ticks.size(), 2);
}

TEST(ProgressThread, ItsWayOfLockingExcludesOthersAndLosesNoCall) {
  constexpr int rounds = 2000;
  std::atomic<std::uint32_t> progress_wanted = 0;
  SessionLock lock(progress_wanted);
  int count = 0;
  lock.lock();
  lock.call_progress_thread();
  std::jthread background([&] {
    for (int round = 0; round < rounds; ++round) {
      lock.lock_in_background();
      ++count;
      lock.unlock();
    }
  });
  for (int round = 0; round < rounds; ++round) {
    ++count;
    lock.unlock();
    lock.lock();
  }
  lock.unlock();
  background.join();
  EXPECT_EQ(count, 2 * rounds);
  EXPECT_EQ(progress_wanted, 1);
}

}  // namespace
}  // namespace orrery::rank
