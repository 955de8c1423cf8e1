// Corrects how Open MPI builds derived datatypes. Every constructor, in every language, adds its
// parts through one function, so a datatype is right for messages, windows, files and MPI_Pack.
#pragma once

namespace orrery::mpi::hook {

/// Returns whether the functions could be wrapped.
bool mend_datatypes();

}  // namespace orrery::mpi::hook
