#include "agent/control_threads.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <set>

namespace orrery::agent {
namespace {

/// Each thread that takes control goes on with the script, which the engine lock guards.
class ControlThreadsScript : public testing::Test {
 protected:
  /// A step returns false if it has lost the lock.
  using Step = std::function<bool()>;

  void play(std::vector<Step> steps) {
    script = std::move(steps);
    ASSERT_TRUE(threads.run());
  }

  Step stuck_call(bool is_slow = false) {
    return [this, is_slow] {
      return threads.call([this] { is_released.wait(false); }, [this] { ++sequels; }, is_slow);
    };
  }

  Step release_and_await(int count) {
    return [this, count] {
      is_released = true;
      is_released.notify_all();
      while (sequels < count) threads.run_late_sequels();
      return true;
    };
  }

  std::vector<Step> script;
  std::size_t next = 0;
  int sequels = 0;
  std::set<std::thread::id> controllers;
  std::atomic<bool> is_released = false;
  ControlThreads threads{{.stand_by = [] {},
                          .control =
                              [this] {
                                controllers.insert(std::this_thread::get_id());
                                while (next < script.size()) {
                                  if (!script[next++]()) return;
                                }
                                threads.stop();
                              }}};
};

/// It replaces Porters.OneThatComputesForLongInASmallJobIsLeftBehind.
TEST_F(ControlThreadsScript, ACallThatComputesForLongIsOvertaken) {
  const auto compute = [this] {
    while (!is_released) continue;
  };
  play({[&] { return threads.call(compute, [this] { ++sequels; }); }, release_and_await(1)});
  EXPECT_EQ(controllers.size(), 2);
}

TEST_F(ControlThreadsScript, MoreCallsThanTheReserveMayBeStuckAtOnce) {
  constexpr int count = 4 * ControlThreads::reserve;
  std::vector<Step> steps(count);
  for (int index = 0; index < count; ++index) steps[index] = stuck_call(index % 2 == 0);
  steps.push_back(release_and_await(count));
  play(steps);
  EXPECT_EQ(controllers.size(), count + 1);
}

TEST_F(ControlThreadsScript, ACallAfterAnIdleTimeIsOvertakenToo) {
  std::vector<Step> steps;
  for (const Duration idle_time : {0ms, 1ms, 2ms, 3ms, 10ms}) {
    steps.emplace_back([this] { return threads.call([] {}, [] {}); });
    steps.emplace_back([idle_time] { return std::this_thread::sleep_for(idle_time), true; });
    steps.push_back(stuck_call());
  }
  steps.push_back(release_and_await(5));
  play(steps);
  EXPECT_EQ(sequels, 5);
}

/// Calls that end just as they are overtaken race for the lock. The sanitizer checks the rest.
TEST_F(ControlThreadsScript, EverySequelRunsOnceUnderTheLock) {
  constexpr int count = 600;
  std::vector<Step> steps(count);
  for (int index = 0; index < count; ++index) {
    steps[index] = [this, index] {
      const auto job = [index] { std::this_thread::sleep_for(index % 4 * 20us); };
      return threads.call(
          job, [this] { ++sequels; }, true);
    };
  }
  steps.push_back(release_and_await(count));
  play(steps);
  EXPECT_EQ(sequels, count);
  EXPECT_GT(controllers.size(), 1);
}

TEST_F(ControlThreadsScript, NobodyWakesWhileTheAgentIsIdle) {
  const auto sleeps = [] {
    rusage usage{};
    ::getrusage(RUSAGE_SELF, &usage);
    return usage.ru_nvcsw;
  };
  play({[this] { return threads.call([] {}, [] {}); },
        [&] {
          const auto before = sleeps();
          std::this_thread::sleep_for(300ms);
          // Each thread may still have to start, and a sanitizer has one of its own.
          EXPECT_LT(sleeps() - before, 40);
          return true;
        }});
}

}  // namespace
}  // namespace orrery::agent
