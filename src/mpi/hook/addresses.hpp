// Open MPI's TCP transport can be told an interface, but not which of its addresses to use. It
// sends from the first, which may lead nowhere.
#pragma once

namespace orrery::mpi::hook {

/// If the launcher has named an address, this removes the others of its interface from Open MPI's
/// list. It must come before the transports start.
void hide_other_addresses();

}  // namespace orrery::mpi::hook
