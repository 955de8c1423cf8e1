// Mends Open MPI's bindings for Fortran, whenever the program loads them.
#pragma once

namespace orrery::mpi::hook {

/// Returns whether that worked.
bool mend_fortran();

}  // namespace orrery::mpi::hook
