// Open MPI 4 crashes in an MPI_T_finalize that follows MPI_Finalize, though MPI allows that order.
// It closes components which MPI_Finalize has already unloaded.
#pragma once

namespace orrery::mpi::hook {

/// For the start of MPI_Finalize. If the tool interface is open, this takes one more reference to
/// what that holds, which then lasts until the process ends.
void retain_tool_interface();

/// For the start of MPI_Init, which unloads the components that are not chosen. The libraries that
/// those share would go too, though an open tool interface still has their variables.
void retain_common_libraries();

}  // namespace orrery::mpi::hook
