#include "ipc/channel.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

#include <utility>

namespace orrery::ipc {

const Silence& PulseWatch::feel(const std::atomic<std::uint64_t>& pulse, Instant now) {
  const Duration elapsed = std::max(now - std::exchange(felt_at_, now), Duration{});
  const std::uint64_t time = pulse.load(std::memory_order_relaxed);
  if (time != std::exchange(last_pulse_, time)) {
    changed_at_ = now;
    user_time_.forget();
    const std::uint64_t age = static_cast<std::uint64_t>(now.time_since_epoch().count()) - time;
    silence_.begins(elapsed, Duration(static_cast<Duration::rep>(age)));
  } else if (now - changed_at_ > pulse_interval && user_time_.has_grown()) {
    silence_.begins(elapsed, elapsed);
  } else {
    silence_.continues(elapsed);
  }
  return silence_;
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
