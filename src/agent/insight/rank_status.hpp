// Adds what only a rank's matcher knows to its agent's snapshot.
#pragma once

#include "ipc/channel.hpp"

namespace orrery::agent {

/// It reads shared memory only, so it works while the rank is stopped. Each list grows by at most
/// `share` entries.
void add_rank_status(wire::Snapshot& snapshot, wire::Slot slot, ipc::Channel& channel,
                     std::size_t share, Instant engine_time);

}  // namespace orrery::agent
