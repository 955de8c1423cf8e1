// The agent's part in core/membership/awakening.hpp: the sockets and the wait.
#pragma once

#include "core/membership/awakening.hpp"
#include "net/backend.hpp"

namespace orrery::agent {

/// Whether a socket has filled up in the pause. Then others have run, and what would show for how
/// long is lost, so none of the pause can be taken for a suspension.
bool has_lost_datagrams(net::Backend& backend);

/// Returns once the awakening is settled. The engine's clock is `behind` the host's.
void see_through(core::Awakening& awakening, net::Backend& backend, Duration behind);

}  // namespace orrery::agent
