#include "rank/session/wait_meter.hpp"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/threads.hpp"

namespace orrery::rank {
namespace {

/// The CPU clock takes a system call. So one wait in this time is sampled, after a first few.
constexpr Duration sample_interval = 4ms;
constexpr Duration burst_time = 64 * sample_interval;

/// Tests are timed only from one in so many that have failed, and until the thread computes.
constexpr unsigned tests_per_look = 16;
/// With more than this from one test to the next, the thread is taken to compute between them.
constexpr Duration longest_test_interval = 2us;

bool is_main_thread() {
  [[gnu::tls_model("initial-exec")]] constinit thread_local std::optional<bool> is_main;
  if (!is_main) is_main = ::gettid() == ::getpid();
  return *is_main;
}

}  // namespace

void WaitMeter::begin() {
  if (is_main_thread()) begin_at(Clock::now());
}

void WaitMeter::begin_at(Instant now) {
  if (std::exchange(is_waiting_, true)) return;
  account_.begin(now);
  if (now < next_sample_at_) return;
  // Where not all can be sampled, the clock's last digits pick, or it might be the same in each
  // step.
  if (now - next_sample_at_ < burst_time / 2 && now.time_since_epoch().count() % 7 != 0) return;
  next_sample_at_ = std::max(next_sample_at_, now - burst_time) + sample_interval;
  sampled_since_ = now;
  cpu_before_ = thread_cpu_time();
}

void WaitMeter::end(bool has_held, Instant now) {
  if (!is_main_thread() || !std::exchange(is_waiting_, false)) return;
  // A sample of the CPU time has taken a system call since the caller's reading.
  ended_at_ = now == Instant{} || sampled_since_ != Instant{} ? Clock::now() : now;
  account_.end(ended_at_);
  if (has_held) ipc::WaitAccount::add(account_.waits, 1);
  if (sampled_since_ == Instant{}) return;
  ipc::WaitAccount::add(account_.sampled_cpu, (thread_cpu_time() - cpu_before_) / 1ns);
  ipc::WaitAccount::add(account_.sampled, (ended_at_ - std::exchange(sampled_since_, {})) / 1ns);
}

Instant WaitMeter::resume() {
  if (!is_main_thread()) return {};
  const Instant now = Clock::now();
  now - ended_at_ < longest_test_interval ? begin_at(ended_at_)
                                          : may_be_polling_.store(false, std::memory_order_relaxed);
  return now;
}

void WaitMeter::note_test(bool has_held, Instant now) {
  if (!is_main_thread()) return;
  if (is_waiting_) {
    end(has_held, now);
  } else if (++failed_tests_ % tests_per_look == 0) {
    ended_at_ = Clock::now();
  } else {
    return;
  }
  may_be_polling_.store(!has_held, std::memory_order_relaxed);
}

}  // namespace orrery::rank
