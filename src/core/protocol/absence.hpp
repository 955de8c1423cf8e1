// An endpoint that has been away loses every peer, though the others have lost only that endpoint.
#pragma once

#include "core/environment.hpp"

namespace orrery::core {

/// Whether a loss that is found now comes of a stop of the endpoint, or of a pause of its agent.
inline bool comes_of_own_absence(Cause loss, const Environment& environment) {
  constexpr Duration harmless_pause = 2s;
  // By then, those who have given this machine up have said so.
  constexpr Duration aftermath = 1s;
  const AgentClock& clock = environment.clock;
  const bool has_just_woken = clock.woke_at() - clock.paused_at() > harmless_pause &&
                              environment.now - clock.woke_at() < aftermath;
  return loss == Cause::self_stopped || (loss == Cause::peer_unreachable && has_just_woken);
}

}  // namespace orrery::core
