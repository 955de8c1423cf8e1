#pragma once

namespace orrery::mpi {

/// For a component's `mca_register_component_params`, which is the first thing that Open MPI calls.
/// It declines, and says why, in any build of Open MPI but the one whose headers were compiled in.
int require_own_version();

/// For an entry of a component that has nothing to do.
inline constexpr auto nothing = [](auto...) -> int { return 0; };

}  // namespace orrery::mpi
