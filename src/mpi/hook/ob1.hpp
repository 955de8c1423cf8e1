// Corrects `ob1`, the messaging component that Open MPI uses on its own transports. Its headers
// are not installed, but its requests begin with the structures that all such components share.
#pragma once

namespace orrery::mpi::hook {

/// Does nothing under another messaging component. Returns false if a function could not be
/// wrapped.
bool mend_ob1();

}  // namespace orrery::mpi::hook
