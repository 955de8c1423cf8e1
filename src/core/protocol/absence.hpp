// An endpoint that has been away loses every peer, though the others have lost only that endpoint.
#pragma once

#include "core/environment.hpp"
#include "core/membership/machine.hpp"

namespace orrery::core {

/// Whether the loss of a peer on that machine, which is found now, comes of a stop of the endpoint
/// or of a pause of its agent. It does not if the lease has run out on unanswered challenges, since
/// a paused agent sends none.
inline bool comes_of_own_absence(Cause loss, const Machine& machine,
                                 const Environment& environment) {
  constexpr Duration harmless_pause = 2s;
  // By then, those who have given this machine up have said so.
  constexpr Duration aftermath = 1s;
  const AgentClock& clock = environment.clock;
  const bool has_just_woken = clock.woke_at() - clock.paused_at() > harmless_pause &&
                              environment.now - clock.woke_at() < aftermath;
  // A sound machine may owe an answer from just before the pause, and one from the waking.
  const bool fell_silent =
      machine.gossip.expired_at == environment.now && machine.lease.unanswered() > 2;
  return loss == Cause::self_stopped ||
         (loss == Cause::peer_unreachable && has_just_woken && !fell_silent);
}

}  // namespace orrery::core
