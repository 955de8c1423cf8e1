#include "mpi/osc/lock_batches.hpp"

#include <cstring>

#include "base/invariant.hpp"

namespace orrery::mpi::osc {
namespace {

std::size_t bit_of(std::size_t rank, const Roster& roster) {
  return rank * Cover().size() / roster.size();
}

}  // namespace

void LockBroker::join(int caller) {
  waiting_.push_back(caller);
  has_resigned_ ? reject(waiting_) : begin_batch();
}

void LockBroker::begin_batch() {
  if (!forming_.empty() || waiting_.empty()) return;
  forming_.swap(waiting_);
  latest_ = latest_ % INT32_MAX + 1;
  unanswered_ = roster_.size();
  worst_ = Verdict::granted;
  Cover cover;
  for (const int caller : forming_) cover.set(bit_of(caller, roster_));
  const Record share{.kind = Kind::share, .detail = latest_, .payload_length = sizeof(cover)};
  for (int target = 0; target < roster_.size(); ++target)
    std::memcpy(roster_.tell(target, share), &cover, sizeof(cover));
}

void LockBroker::take_verdict(Verdict verdict) {
  if (has_resigned_) return;
  worst_ = std::max(worst_, verdict);
  if (--unanswered_ > 0) return;
  end_batch();
  begin_batch();
}

void LockBroker::end_batch() {
  if (worst_ != Verdict::granted) {
    unshare(latest_);
    return reject(forming_);
  }
  holders_[latest_] = forming_.size();
  for (const int caller : std::exchange(forming_, {}))
    roster_.tell(caller, {.kind = Kind::admission, .detail = latest_});
}

/// A holder that is lost here may be alive to the targets, so only they can do without it.
void LockBroker::leave(BatchNumber batch) {
  if (--holders_.at(batch) > 0) return;
  holders_.erase(batch);
  unshare(batch);
}

void LockBroker::resign() {
  has_resigned_ = true;
  worst_ = Verdict::busy;
  if (!forming_.empty()) end_batch();
  reject(waiting_);
}

void LockBroker::reject(std::vector<int>& callers) {
  for (const int caller : std::exchange(callers, {}))
    roster_.tell(caller, {.kind = Kind::rejection});
}

void LockBroker::unshare(BatchNumber batch) {
  for (int target = 0; target < roster_.size(); ++target)
    roster_.tell(target, {.kind = Kind::unshare, .detail = batch});
}

void BatchShares::add(BatchNumber batch, Body cover) {
  ORRERY_INVARIANT(cover.size() == sizeof(Cover));
  std::memcpy(static_cast<void*>(&shares_[batch].cover), cover.data(), cover.size());
}

void BatchShares::recall() {
  for (auto& [batch, share] : shares_) {
    const Cover cover = std::exchange(share.cover, {});
    for (int member = 0; cover.any() && member < roster_.size(); ++member) {
      if (!cover[bit_of(member, roster_)] || roster_[member].lost) continue;
      share.awaited.insert(member);
      roster_.tell(member, {.kind = Kind::recall, .detail = batch});
    }
  }
  std::erase_if(shares_, [](const auto& each) { return each.second.is_over(); });
}

void BatchShares::take_recalled(int member, BatchNumber batch) {
  const auto found = shares_.find(batch);
  if (found == shares_.end()) return;
  found->second.awaited.erase(member);
  if (found->second.is_over()) shares_.erase(found);
}

void BatchShares::lose(int member) {
  for (auto next = shares_.begin(); next != shares_.end();) take_recalled(member, (next++)->first);
}

}  // namespace orrery::mpi::osc
