// Messages and windows have an endpoint each, and the agents judge each endpoint by itself. So the
// two tell each other of their losses, and a rank that is lost to either is lost to both.
#pragma once

#include "orrery/orrery.hpp"

namespace orrery::mpi::pml {

struct Loss {
  Rank rank;  ///< In the world.
  Cause cause;
};

/// The other endpoint's own verdict nearly always follows within this time. It is worth waiting
/// for, since the agent then ends all that is under way with that rank.
inline constexpr std::chrono::milliseconds patience_for_verdict{250};

/// After these, every peer has lost this process.
constexpr bool is_own_loss(Cause cause) {
  return cause == Cause::self_stopped || cause == Cause::agent_lost;
}

/// Unlike a leave, or a failure of one operation.
constexpr bool is_loss(Cause cause) {
  return is_own_loss(cause) || cause == Cause::peer_died || cause == Cause::peer_stopped ||
         cause == Cause::peer_unreachable || cause == Cause::peer_returned;
}

}  // namespace orrery::mpi::pml
