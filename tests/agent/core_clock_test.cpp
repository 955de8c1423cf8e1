#include "agent/core_clock.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <thread>

#include "base/threads.hpp"

namespace orrery::agent {
namespace {

const CoreTimes start{
    .at = Instant(1s), .ran = 100ms, .queued = 10ms, .sleeps = 3, .is_runnable = true};

TEST(CoreTimes, AThreadThatNeverSleptWasKeptWheneverItDidNotRun) {
  const CoreTimes end{
      .at = Instant(2s), .ran = 800ms, .queued = 110ms, .sleeps = 3, .is_runnable = true};
  EXPECT_EQ(end.kept_since(start), 300ms);
}

TEST(CoreTimes, AThreadThatSleptWasKeptOnlyWhileItWasQueued) {
  CoreTimes end{.at = Instant(2s), .ran = 800ms, .queued = 110ms, .sleeps = 4, .is_runnable = true};
  EXPECT_EQ(end.kept_since(start), 100ms);
  CoreTimes asleep = start;
  asleep.is_runnable = false;
  end.sleeps = asleep.sleeps;
  EXPECT_EQ(end.kept_since(asleep), 100ms);
}

void compute_for(Duration time) {
  for (const Duration end = thread_cpu_time() + time; thread_cpu_time() < end;) continue;
}

TEST(CoreClock, SeesAThreadComputeAndSleep) {
  const CoreClock clock(::getpid(), ::gettid());
  const CoreTimes before = clock.read().value();
  compute_for(20ms);
  std::this_thread::sleep_for(100ms);
  const CoreTimes after = clock.read().value();
  EXPECT_TRUE(after.is_runnable);
  EXPECT_TRUE(after.has_slept_since(before));
  EXPECT_GE(after.ran - before.ran, 20ms);
  EXPECT_LE(after.kept_since(before), after.at - before.at - 100ms);
}

TEST(CoreClock, SeesAThreadShareItsCore) {
  std::jthread([] {
    ASSERT_TRUE(confine(0, ::sched_getcpu()));
    const CoreClock clock(::getpid(), ::gettid());
    const CoreTimes before = clock.read().value();
    std::atomic<bool> is_done = false;
    const std::jthread rival([&] {
      compute_for(60ms);
      is_done = true;
    });
    while (!is_done) continue;
    EXPECT_GE(clock.read().value().kept_since(before), 30ms);
  }).join();
}

TEST(CoreClock, ReadsNothingOfAThreadThatIsGone) {
  const CoreClock clock =
      std::async(std::launch::async, [] { return CoreClock(::getpid(), ::gettid()); }).get();
  // The kernel wakes the joiner a moment before it forgets the thread.
  for (const Instant end = Clock::now() + 30s; clock.read() && Clock::now() < end;)
    std::this_thread::sleep_for(1ms);
  EXPECT_FALSE(clock.read());
  EXPECT_FALSE(CoreClock(::getpid(), 0).read());
}

}  // namespace
}  // namespace orrery::agent
