#include "rank/session/region_owner.hpp"

#include <thread>

namespace orrery::rank {

constinit std::array<RegionOwner::Place, RegionOwner::most_places> RegionOwner::places{};

void RegionOwner::enlist() {
  for (Place& place : places) {
    const ProgressEngine* nobody = nullptr;
    if (place_ != nullptr || !place.tenant.compare_exchange_strong(nobody, &progress_)) continue;
    place_ = &place;
    place.owner = this;
  }
}

void RegionOwner::retire() {
  if (place_ == nullptr) return;
  while (place_->owner.exchange(nullptr) == nullptr) std::this_thread::yield();
  std::exchange(place_, nullptr)->tenant = nullptr;
}

bool RegionOwner::answer_beside(const ProgressEngine& own, Instant now) {
  constexpr Duration time_to_next_read = 500us;
  bool is_any_asked = false;
  for (Place& place : places) {
    const ProgressEngine* tenant = place.tenant.load(std::memory_order_relaxed);
    if (tenant == nullptr || tenant == &own) continue;
    if (RegionOwner* owner = place.owner.exchange(nullptr)) {
      if (!owner->fork_guard_.inherited() && owner->progress_.answer_reads(now))
        place.is_asked_until.store(now + time_to_next_read, std::memory_order_relaxed);
      place.owner = owner;
    }
    is_any_asked |= now < place.is_asked_until.load(std::memory_order_relaxed);
  }
  return is_any_asked;
}

}  // namespace orrery::rank
