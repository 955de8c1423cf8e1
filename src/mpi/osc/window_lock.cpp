#include "mpi/osc/window_lock.hpp"

#include <algorithm>
#include <utility>

namespace orrery::mpi::osc {

void WindowLock::request(int rank, Mode mode, Instant now, int attempt) {
  constexpr int most_doublings = 8;
  const Duration patience = least_patience * (1 << std::min(attempt, most_doublings)) *
                            std::max(1, attempt - most_doublings + 1);
  waiters_.push_back(
      {rank, mode, now, mode == Mode::shared_with_all ? now + patience : Instant::max()});
}

/// If the last overtakers had waited until now, they would not have kept the lock shared. But a
/// wait as long as this whole hold would always have been enough.
void WindowLock::release(int rank, Instant now) {
  std::erase_if(waiters_, [&](const Waiter& waiter) { return waiter.rank == rank; });
  const auto holder = holders_.extract(rank);
  if (!holder || holder.mapped() >= last_overtaking_) return;
  shortfall_ = std::clamp(now - holder.mapped(), shortfall_, shortfall_ + (now - last_overtaking_));
}

void WindowLock::lose(int rank) {
  std::erase_if(waiters_, [&](const Waiter& waiter) { return waiter.rank == rank; });
  if (holders_.erase(rank) != 0 && exclusive_) spoiled_ = true;
}

bool WindowLock::admits(Mode mode) const {
  return mode == Mode::exclusive ? holders_.empty() : !is_held_exclusively();
}

std::vector<WindowLock::Decision> WindowLock::decide(Instant now) {
  std::vector<Decision> decisions;
  bool overtaken = false;
  for (const Waiter& waiter : std::exchange(waiters_, {})) {
    const bool first = waiters_.empty();
    const bool impatient = overtaken || now - waiter.since >= patience_ + shortfall_;
    if (spoiled_) {
      decisions.push_back({waiter.rank, Verdict::failed});
    } else if (admits(waiter.mode) && (first || impatient)) {
      holders_.emplace(waiter.rank, now);
      exclusive_ = waiter.mode == Mode::exclusive;
      if (exclusive_) {
        patience_ = least_patience;
        shortfall_ = {};
      }
      overtaken |= !first;
      decisions.push_back({waiter.rank, Verdict::granted});
    } else if (is_held_exclusively() && now >= waiter.gives_up_at) {
      decisions.push_back({waiter.rank, Verdict::busy});
    } else {
      waiters_.push_back(waiter);
    }
  }
  if (overtaken) {
    patience_ = std::min(2 * patience_, most_patience);
    last_overtaking_ = now;
  }
  return decisions;
}

}  // namespace orrery::mpi::osc
