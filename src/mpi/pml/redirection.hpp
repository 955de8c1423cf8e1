// Replaces functions of Open MPI's that no component can, by the means with which Open MPI itself
// redirects functions of the C library.
#pragma once

namespace orrery::mpi::pml {

/// Returns whether that worked. The function is Open MPI's own, even if a profiling library has one
/// of that name. Nothing can call it afterwards.
bool redirect(const char* name, const void* replacement);
void end_redirections();

}  // namespace orrery::mpi::pml
