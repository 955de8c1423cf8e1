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

void WindowLock::lose(int rank, Use outside) {
  std::erase_if(waiters_, [&](const Waiter& waiter) { return waiter.rank == rank; });
  if ((holders_.erase(rank) != 0 && exclusive_) || outside == Use::exclusive) spoiled_ = true;
}

Use WindowLock::use_by_holders() const {
  return holders_.empty() ? Use::none : exclusive_ ? Use::exclusive : Use::shared;
}

Use WindowLock::use() const {
  if (spoiled_ || std::ranges::count(waiters_, Mode::exclusive, &Waiter::mode) > 0)
    return Use::exclusive;
  return std::max(use_by_holders(), waiters_.empty() ? Use::none : Use::shared);
}

std::vector<WindowLock::Decision> WindowLock::decide(Instant now, Use outside) {
  std::vector<Decision> decisions;
  bool overtaken = false;
  for (const Waiter& waiter : std::exchange(waiters_, {})) {
    const bool first = waiters_.empty();
    const bool impatient = overtaken || now - waiter.since >= patience_ + shortfall_;
    const Use held = std::max(use_by_holders(), outside);
    const bool is_admitted = held <= (waiter.mode == Mode::exclusive ? Use::none : Use::shared);
    if (spoiled_) {
      decisions.push_back({waiter.rank, Verdict::failed});
    } else if (is_admitted && (first || impatient)) {
      holders_.emplace(waiter.rank, now);
      exclusive_ = waiter.mode == Mode::exclusive;
      if (exclusive_) {
        patience_ = least_patience;
        shortfall_ = {};
      }
      overtaken |= !first;
      decisions.push_back({waiter.rank, Verdict::granted});
    } else if (held == Use::exclusive && now >= waiter.gives_up_at) {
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
