#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "ipc/channel.hpp"

namespace orrery::ipc {
namespace {

/// The watcher's time is pretended, and the pulse is that of a process which never stops computing.
class PulseOfABusyProcess : public testing::Test {
 protected:
  static constexpr Duration interval = 50ms;

  static pid_t start_computing() {
    const pid_t child = ::fork();
    for (volatile bool busy = child == 0; busy;) continue;
    return child;
  }
  ~PulseOfABusyProcess() override {
    ::kill(child_, SIGKILL);
    ::waitpid(child_, nullptr, 0);
  }

  void let_it_compute() const {
    UserTime time(child_);
    while (!time.has_grown()) ::usleep(1000);
  }
  void stop_it() const {
    ::kill(child_, SIGSTOP);
    ::waitpid(child_, nullptr, WUNTRACED);
  }
  const Silence& look() { return watch_.feel(pulse_, now_ += interval); }

  pid_t child_ = start_computing();
  PulseWatch watch_{interval, child_};
  std::atomic<std::uint64_t> pulse_{0};
  Instant now_ = Clock::now();
};

TEST_F(PulseOfABusyProcess, IsNotMissedWhileItComputes) {
  for (int looks = 0; looks < 20; ++looks) {
    let_it_compute();
    EXPECT_LT(look().length(), 2 * pulse_interval);
  }
}

TEST_F(PulseOfABusyProcess, IsMissedFromItsLastBeatOnceItIsStopped) {
  for (int looks = 0; looks < 20; ++looks) look();
  let_it_compute();
  heartbeat(pulse_, now_ + interval);
  look();
  stop_it();
  for (int looks = 1; looks <= 20; ++looks) EXPECT_EQ(look().length(), looks * interval);
}

TEST_F(PulseOfABusyProcess, IsStillMissedAfterTheWatchersPauseIfItIsStopped) {
  stop_it();
  now_ += 5s;
  for (int looks = 1; looks <= 20; ++looks)
    EXPECT_EQ(watch_.feel(pulse_, now_ += interval, child_).watched(), looks * interval);
}

/// The test's own thread is runnable whenever it looks. A stale pulse keeps user time out of it.
TEST(PulseAfterTheWatchersPause, IsExcusedOnceWhileItsThreadIsRunnable) {
  constexpr Duration interval = 25ms;
  PulseWatch watch(interval, ::getpid());
  std::atomic<std::uint64_t> pulse{0};
  Instant now = Clock::now();
  heartbeat(pulse, now);
  watch.feel(pulse, now += 5s, ::gettid());
  for (int looks = 1; looks <= 10; ++looks)
    EXPECT_EQ(watch.feel(pulse, now += interval, ::gettid()).found_sign(), looks == 5) << looks;
}

}  // namespace
}  // namespace orrery::ipc
