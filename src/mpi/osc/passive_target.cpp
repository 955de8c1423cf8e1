// The epochs in which a target takes no part. A lock is held by the time that its call returns, so
// it guards loads and stores too, and no access ever has to wait at its target.
#include <algorithm>

#include "base/error_deadline.hpp"
#include "mpi/osc/window.hpp"

namespace orrery::mpi::osc {
namespace {

/// With fewer members beyond its neighbours, a rank is quicker if it asks them all by itself.
constexpr int fewest_for_batch = 8;
/// A broker that takes longer may be waiting at a cut. The caller then tries its own paths, or it
/// could meet the same cut only after its rejection, and have its error too late.
constexpr TimeLimit patience_with_broker = at_most(500ms);

}  // namespace

int Window::lock(int rank, Mode mode, int assertions) {
  Lock held = service_.lock();
  if (locks_all_ || targets_ || locks_.contains(rank)) return MPI_ERR_RMA_SYNC;
  fenced_ = false;
  if ((assertions & MPI_MODE_NOCHECK) != 0) {
    locks_[rank] = {.asked = false, .verdict = Verdict::granted};
  } else if (try_to_claim(held, rank, mode)) {
    return MPI_SUCCESS;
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
  const bool is_claim = locks_[rank].claim.has_value();
  if (!is_claim) release(rank);
  const int error = end_epoch(held, std::array{origin_.mark(rank)});
  if (is_claim) release(rank);
  return error;
}

int Window::lock_all(int assertions) {
  Lock held = service_.lock();
  if (is_passive() || targets_) return MPI_ERR_RMA_SYNC;
  fenced_ = false;
  Verdict verdict = (assertions & MPI_MODE_NOCHECK) != 0 ? Verdict::granted : Verdict::busy;
  const bool is_large = roster_.size() - std::ssize(neighbours_.all()) >= fewest_for_batch;
  if (verdict == Verdict::busy && is_large && first_loss_.empty())
    verdict = try_to_join_batch(held);
  std::optional<int> busy;
  for (std::uint16_t attempt = 0; verdict == Verdict::busy; ++attempt) {
    verdict = try_to_lock_all(held, attempt, busy);
  }
  locks_all_ = verdict == Verdict::granted;
  return locks_all_ ? MPI_SUCCESS : outcome(error_of_loss);
}

Verdict Window::try_to_join_batch(Lock& held) {
  seat_ = Seat{};
  roster_.tell(LockBroker::rank, {.kind = Kind::join});
  auto probes_at = Clock::now() + patience_with_broker.get();
  service_.await_program(
      held, wire::WindowWait::lock, [] { return any_source; },
      [&] {
        if (Clock::now() >= probes_at) {
          probes_at = Clock::time_point::max();
          for (int rank = 0; rank < roster_.size(); ++rank)
            roster_.tell(rank, {.kind = Kind::nudge});
        }
        return seat_->verdict || !first_loss_.empty();
      });
  opal_atomic_mb();
  const Verdict verdict = seat_->verdict.value_or(Verdict::failed);
  if (verdict != Verdict::granted) give_seat_up();
  return verdict;
}

/// The answer to a recall stays behind this member's records to that target. The broker's word
/// doesn't, so it must wait until all of those have been carried out.
int Window::leave_batch(Lock& held) {
  service_.await(held, [&] { return !origin_.has_transfers(); });
  opal_atomic_mb();
  const BatchNumber batch = seat_->batch;
  give_seat_up();
  const int error = release_all(held);
  if (error != error_of_loss)
    roster_.tell(LockBroker::rank, {.kind = Kind::leave, .detail = batch});
  service_.exchange().dispatch();
  return first_loss_.empty() ? error : outcome(error_of_loss);
}

void Window::give_seat_up() {
  for (const auto& [target, batch] : seat_->recalls)
    roster_.tell(target, {.kind = Kind::recalled, .detail = batch});
  seat_.reset();
}

/// A target that has lost a member has the callers ask for themselves, as that may be one of them.
void Window::take_batch_record(const Record& record, Body body) {
  const BatchNumber batch = record.detail;
  if (record.kind == Kind::join) {
    broker_.join(record.sender);
  } else if (record.kind == Kind::share) {
    const Verdict verdict = first_loss_.empty() ? target_.share(batch, body) : Verdict::busy;
    roster_.tell(record.sender, {.kind = Kind::shared, .detail = static_cast<int>(verdict)});
  } else if (record.kind == Kind::shared) {
    broker_.take_verdict(static_cast<Verdict>(record.detail));
  } else if (record.kind == Kind::admission && seat_) {
    seat_->verdict = Verdict::granted;
    seat_->batch = batch;
  } else if (record.kind == Kind::rejection && seat_) {
    seat_->verdict = Verdict::busy;
  } else if (record.kind == Kind::leave) {
    broker_.leave(batch);
  } else if (record.kind == Kind::unshare) {
    target_.shares().remove(batch);
  } else if (record.kind == Kind::recall) {
    seat_ ? void(seat_->recalls.emplace_back(record.sender, batch))
          : void(roster_.tell(record.sender, {.kind = Kind::recalled, .detail = batch}));
  } else if (record.kind == Kind::recalled) {
    target_.shares().take_recalled(record.sender, batch);
  }
  target_.decide_on_waiters();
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
    if (rank != busy && !try_to_claim(held, rank, Mode::shared_with_all))
      ask_for_lock(rank, Mode::shared_with_all, attempt);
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
  return seat_ ? leave_batch(held) : release_all(held);
}

/// MPI_Win_lock_all doesn't wait here. Where the owner's queue can have only neighbours, the others
/// let that run empty, or a busy lock would never come back to its claims.
bool Window::try_to_claim(Lock& held, int rank, Mode mode) {
  if (!is_within_reach(rank)) return false;
  locks_[rank] = {.claim = mode};
  NearLock lock = neighbours_.lock_of(*neighbours_.find(rank));
  bool has_it = lock.request(mode);
  if (!has_it && mode != Mode::shared_with_all) {
    service_.poll(held, [&] {
      has_it = lock.has_turn(mode);
      return has_it || (lock.is_barred(mode) && !neighbours_.has_all());
    });
  }
  if (has_it && is_within_reach(rank)) {
    locks_[rank].verdict = Verdict::granted;
    return true;
  }
  // The record that follows has the owner look again.
  lock.clear();
  return false;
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
/// answer. A claim must last until the records under it have been answered. It stays for good if
/// either end has lost the other, as its changes may be half made.
void Window::release(int rank) {
  opal_atomic_mb();
  const auto entry = locks_.extract(rank);
  if (!entry) return;
  const auto [asked, verdict, claim] = entry.mapped();
  if (!claim) {
    if (asked && verdict.value_or(Verdict::granted) == Verdict::granted)
      origin_.issue(rank, {.kind = Kind::unlock, .answered = true});
  } else if (is_within_reach(rank) &&
             neighbours_.lock_of(*neighbours_.find(rank)).release(*claim)) {
    roster_.tell(rank, {.kind = Kind::nudge});
    service_.exchange().dispatch();
  }
}

/// A silent target must not keep the locks of the others held.
int Window::release_all(Lock& held) {
  for (int rank = 0; rank < roster_.size(); ++rank) await_transfers(held, rank);
  std::vector<Mark> claims;
  for (auto next = locks_.begin(); next != locks_.end();) {
    const auto [rank, lock] = *next++;
    lock.claim&& origin_.has_records(rank) ? claims.push_back(origin_.mark(rank)) : release(rank);
  }
  const std::vector<Mark> marks = origin_.mark_all();
  while (!claims.empty()) {
    const auto is_answered = [&](Mark mark) { return origin_.has_reached(mark); };
    service_.await(held, [&] { return std::ranges::any_of(claims, is_answered); });
    const auto answered = std::ranges::find_if(claims, is_answered);
    release(answered->target);
    claims.erase(answered);
  }
  const int error = end_epoch(held, marks);
  origin_.failed_stores.clear();
  return error;
}

}  // namespace orrery::mpi::osc
