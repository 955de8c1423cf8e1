#include "rank/collective/schedule_cache.hpp"

#include "rank/collective/collective.hpp"

namespace orrery::rank {

ScheduleCache::ScheduleCache() = default;
ScheduleCache::~ScheduleCache() = default;

std::unique_ptr<Collective> ScheduleCache::take(const collective::Call& call) {
  const std::lock_guard held(lock_);
  const auto kept = std::span{kept_}.first(count_);
  // No call repeats one whose blocks vary, so those share one entry and displace no other.
  const auto found = std::find_if(kept.rbegin(), kept.rend(), [&](const auto& candidate) {
    return call.varies ? candidate->last_call().varies : candidate->has_planned(call);
  });
  if (found == kept.rend() && count_ < kept_.size()) return nullptr;
  const auto chosen = found == kept.rend() ? kept.begin() : std::prev(found.base());
  std::rotate(chosen, std::next(chosen), kept.end());
  return std::move(kept_[--count_]);
}

void ScheduleCache::keep(std::unique_ptr<Collective> finished) {
  const std::lock_guard held(lock_);
  if (count_ < kept_.size()) kept_[count_++] = std::move(finished);
}

}  // namespace orrery::rank
