// What the steps of collectives need beyond ordinary requests.
#include "rank/session/session.hpp"

namespace orrery::rank {

bool Session::may_outlast_death(const Intent& step) const {
  return is_in_grace() && step.peer != any_source &&
         peers_.is_sound_since(step.members->table.peer_of(step.peer), step.group_made_at);
}

std::optional<std::uint64_t> Session::closure_of(Context context) {
  if (!reports_.has_heard_of_closing()) return std::nullopt;
  const Lock held(lock_);
  return reports_.closure_of(context);
}

bool Session::shares_pool_with(const Intent& intent) {
  const Lock held(lock_);
  return reports_.pairs() != nullptr && is_current(*intent.members) &&
         reports_.pairs()->sender().shares_pool_with(intent.members->table.peer_of(intent.peer));
}

std::shared_ptr<NeighbourPool> Session::pool_of(const Intent& intent) {
  const Lock held(lock_);
  return reports_.neighbour_pools().find(intent.members->table.peer_of(intent.peer));
}

void Session::wake_neighbour(const Intent& intent) {
  const Lock held(lock_);
  if (reports_.pairs() != nullptr && is_current(*intent.members))
    reports_.pairs()->sender().wake(intent.members->table.peer_of(intent.peer));
}

}  // namespace orrery::rank
