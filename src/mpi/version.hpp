#pragma once

#include <cstdlib>
#include <string_view>

namespace orrery::mpi {

/// For a component's `mca_register_component_params`, which is the first thing that Open MPI calls.
/// It declines, and says why, in any build of Open MPI but the one whose headers were compiled in.
int require_own_version();

inline bool has_setting(const char* variable, std::string_view value = "1") {
  const char* setting = std::getenv(variable);
  return setting != nullptr && setting == value;
}

/// For an entry of a component that has nothing to do.
inline constexpr auto nothing = [](auto...) -> int { return 0; };

}  // namespace orrery::mpi
