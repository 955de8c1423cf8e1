#include "mpi/osc/accumulate_lock.hpp"

#include <algorithm>
#include <thread>

#include "base/time.hpp"

namespace orrery::mpi::osc {
namespace {

// The lock's word has its holder's thread, then this bit, and then a count of that thread's holds.
constexpr std::uint64_t revoked = std::uint64_t{1} << 31;
constexpr int count_shift = 32;

/// A hold takes a few microseconds, unless its thread loses its core or meets a slow page.
constexpr std::chrono::microseconds longest_spin{20};
constexpr std::chrono::milliseconds patience{10};
constexpr int most_holders_awaited = 64;

}  // namespace

/// A thread that takes the lock from now on sees the sharer, and gives it back unused.
void AccumulateLock::lock_shared() {
  ++port_.accumulating;
  if (const std::uint64_t holder = header_.accumulator) outwait(holder);
}

bool AccumulateLock::try_lock() {
  thread_local std::uint64_t holds = 0;
  token_ = ++holds << count_shift | static_cast<std::uint64_t>(Gate::own_thread());
  for (int turn = 0; turn < most_holders_awaited && !is_shared(); ++turn) {
    if (std::uint64_t holder = 0; !header_.accumulator.compare_exchange_strong(holder, token_)) {
      outwait(holder);
      continue;
    }
    if (!is_shared()) return true;
    unlock();
  }
  return false;
}

void AccumulateLock::unlock() {
  for (std::uint64_t own : {token_, token_ | revoked}) {
    if (header_.accumulator.compare_exchange_strong(own, 0)) return;
  }
}

bool AccumulateLock::is_shared() const {
  return std::ranges::any_of(header_.ports(), [](Port& port) { return port.accumulating != 0; });
}

/// Any number of threads may revoke one hold, so it doesn't matter if one of them stops.
void AccumulateLock::outwait(std::uint64_t holder) {
  std::atomic<std::uint64_t>& word = header_.accumulator;
  std::uint64_t ended = holder | revoked;
  const auto is_over = [&] { return (word | revoked) != ended; };
  for (const auto start = Clock::now(); !is_over();) {
    const auto waited = Clock::now() - start;
    if (waited > patience) break;
    if (waited > longest_spin) std::this_thread::yield();
  }
  if (is_over()) return;
  word.compare_exchange_strong(holder, ended);
  const auto thread = static_cast<pid_t>(ended & (revoked - 1));
  Gate::outlast(thread, thread, is_over);
  word.compare_exchange_strong(ended, 0);
}

}  // namespace orrery::mpi::osc
