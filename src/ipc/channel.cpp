#include "ipc/channel.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>
#include <utility>

#include "base/proc_files.hpp"

namespace orrery::ipc {
namespace {

/// A shorter gap between two looks leaves a rank ample time for its next pulse.
constexpr TimeLimit least_pause = at_most(1s);
/// A thread that is stopped during a freeze is runnable too, for a moment after the thaw.
constexpr TimeLimit time_to_stop = at_most(100ms);

}  // namespace

const Silence& PulseWatch::feel(const std::atomic<std::uint64_t>& pulse, Instant now,
                                pid_t thread) {
  const Duration elapsed = std::max(now - std::exchange(felt_at_, now), Duration{});
  const std::uint64_t time = pulse.load(std::memory_order_relaxed);
  awaits_waking_ |= elapsed >= least_pause;
  if (time != std::exchange(last_pulse_, time)) {
    changed_at_ = now;
    user_time_.forget();
    const std::uint64_t ticks = static_cast<std::uint64_t>(now.time_since_epoch().count()) - time;
    const Duration age(static_cast<Duration::rep>(ticks));
    awaits_waking_ &= age > pulse_interval;
    silence_.begins(elapsed, age);
  } else if (now - changed_at_ > pulse_interval && user_time_.has_grown()) {
    silence_.begins(elapsed, elapsed);
  } else if (is_waking(thread)) {
    awaits_waking_ = false;
    silence_.begins(elapsed, elapsed);
  } else {
    silence_.continues(elapsed);
  }
  return silence_;
}

bool PulseWatch::is_waking(pid_t thread) const {
  const Duration watched = silence_.watched();
  return awaits_waking_ && thread != 0 && watched >= time_to_stop && watched <= pulse_interval &&
         proc::state_in(proc::open("/proc/{}/task/{}/stat", process_, thread)) == 'R';
}

void Channel::call_progress_thread() {
  progress_wanted.store(1);
  wake_all_on(progress_wanted);
}

void sleep_on(std::atomic<std::uint32_t>& word, std::uint32_t value, Duration timeout) {
  const timespec limit{timeout / 1s, timeout % 1s / 1ns};
  ::syscall(SYS_futex, &word, FUTEX_WAIT, value, &limit, nullptr, 0);
}

void wake_on(const std::atomic<std::uint32_t>& word, int sleepers) {
  ::syscall(SYS_futex, &word, FUTEX_WAKE, sleepers, nullptr, nullptr, 0);
}

void wake_all_on(const std::atomic<std::uint32_t>& word) {
  wake_on(word, INT_MAX);
}

}  // namespace orrery::ipc
