// The epochs in which a target takes no part. A lock is held by the time that its call returns, so
// it guards loads and stores too, and no access ever has to wait at its target.
#include <algorithm>

#include "mpi/osc/window.hpp"

namespace orrery::mpi::osc {

int Window::lock(int rank, Mode mode, int assertions) {
  Lock held = service_.lock();
  if (locks_all_ || targets_ || locks_.contains(rank)) return MPI_ERR_RMA_SYNC;
  fenced_ = false;
  if ((assertions & MPI_MODE_NOCHECK) != 0) {
    locks_[rank] = {.asked = false, .verdict = Verdict::granted};
  } else {
    ask_for_lock(rank, mode);
  }
  if (await_verdict(held, rank, false) == Verdict::granted) return MPI_SUCCESS;
  locks_.erase(rank);
  return outcome(error_of_loss);
}

int Window::unlock(int rank) {
  Lock held = service_.lock();
  await_transfers(held, rank);
  if (locks_all_ || !locks_.contains(rank)) return MPI_ERR_RMA_SYNC;
  return end_epoch(held, {release(rank)});
}

int Window::lock_all(int assertions) {
  Lock held = service_.lock();
  if (is_passive() || targets_) return MPI_ERR_RMA_SYNC;
  fenced_ = false;
  Verdict verdict = (assertions & MPI_MODE_NOCHECK) != 0 ? Verdict::granted : Verdict::busy;
  std::optional<int> busy;
  for (std::uint16_t attempt = 0; verdict == Verdict::busy; ++attempt) {
    verdict = try_to_lock_all(held, attempt, busy);
  }
  locks_all_ = verdict == Verdict::granted;
  return locks_all_ ? MPI_SUCCESS : outcome(error_of_loss);
}

/// It gets all the locks or none. It begins with one that was `busy` last time, for which it can
/// wait as long as it takes, since it holds no other.
Verdict Window::try_to_lock_all(Lock& held, std::uint16_t attempt, std::optional<int>& busy) {
  for (int rank = 0; rank < roster_.size(); ++rank) {
    if (roster_[rank].lost) return Verdict::failed;
  }
  if (busy) {
    ask_for_lock(*busy, Mode::shared);
    await_verdict(held, *busy, true);
  }
  for (int rank = 0; rank < roster_.size(); ++rank) {
    if (rank != busy) ask_for_lock(rank, Mode::shared_with_all, attempt);
  }
  Verdict worst = Verdict::granted;
  for (int rank = 0; rank < roster_.size(); ++rank) {
    const Verdict verdict = await_verdict(held, rank, true);
    if (verdict == Verdict::busy && worst == Verdict::granted) busy = rank;
    worst = std::max(worst, verdict);
  }
  if (worst != Verdict::granted) release_all(held);
  return worst;
}

int Window::unlock_all() {
  Lock held = service_.lock();
  if (!std::exchange(locks_all_, false)) return MPI_ERR_RMA_SYNC;
  return release_all(held);
}

void Window::ask_for_lock(int rank, Mode mode, std::uint16_t attempt) {
  locks_[rank] = {};
  roster_.tell(rank,
               {.kind = Kind::lock, .detail = static_cast<std::int32_t>(mode), .attempt = attempt});
}

Verdict Window::await_verdict(Lock& held, int rank, bool needs_all) {
  // Only the target knows who holds its lock.
  service_.await_program(
      held, wire::WindowWait::lock, [] { return any_source; },
      [&] {
        return roster_[rank].lost || locks_[rank].verdict || (needs_all && !first_loss_.empty());
      });
  opal_atomic_mb();
  return roster_[rank].lost ? Verdict::failed : locks_[rank].verdict.value_or(Verdict::failed);
}

/// This also withdraws a request that has no verdict yet. If one is on its way, it comes before the
/// answer.
Mark Window::release(int rank) {
  opal_atomic_mb();
  const HeldLock ended = locks_.extract(rank).mapped();
  if (ended.asked && ended.verdict.value_or(Verdict::granted) == Verdict::granted) {
    origin_.issue(rank, {.kind = Kind::unlock, .answered = true});
  }
  return origin_.mark(rank);
}

int Window::release_all(Lock& held) {
  for (int rank = 0; rank < roster_.size(); ++rank) await_transfers(held, rank);
  while (!locks_.empty()) release(locks_.begin()->first);
  const int error = end_epoch(held, origin_.mark_all());
  origin_.failed_stores.clear();
  return error;
}

}  // namespace orrery::mpi::osc
