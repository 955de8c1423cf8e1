#include "core/membership/seat_bounds.hpp"

#include "wire/job_table.hpp"

namespace orrery::core {

/// Only the first heartbeat counts. The start was there by then, whatever its clock did afterwards.
void SeatBounds::note(const wire::Heartbeat& heartbeat) {
  if (!heartbeat.sender.rejoined()) return;
  Bound& bound = bounds_[heartbeat.sender.machine];
  if (bound.seated_at == heartbeat.sender.seated_at) return;
  const Duration adopted = std::clamp(heartbeat.adopted_age, Duration{}, wire::job_age_limit);
  bound = {heartbeat.sender.seated_at, adopted - heartbeat_writer_.adopted_age()};
}

bool SeatBounds::may_precede(const wire::Heartbeat& claim, const wire::AgentId& holder) const {
  if (claim.sender.seated_at == holder.seated_at || claim.seated_over == holder.seated_at)
    return false;
  const auto bound = bounds_.find(holder.machine);
  if (bound == bounds_.end() || bound->second.seated_at != holder.seated_at) return false;
  return claim.sender.seated_at - holder.seated_at <=
         bound->second.jumps + heartbeat_writer_.adopted_age();
}

}  // namespace orrery::core
