// Whether a program can load Orrery's components for Open MPI.
#pragma once

#include <filesystem>

#include "base/outcome.hpp"

namespace orrery::launch {

struct NoComponents {
  std::string reason;
  /// Whether the very Open MPI that they were built for has been upgraded or rebuilt since.
  bool are_outdated = false;
};

/// Their folder, or why the program must do without them. They use Open MPI's internal structures,
/// so they fit only the very build that they were built for.
tl::expected<std::filesystem::path, NoComponents> find_components_for(
    const std::filesystem::path& program);

/// Whether this launcher's descendants have loaded an MPI, and none has the one in the place that
/// the components were built for. For a script, `are_outdated` is only a guess.
bool ranks_have_only_other_libraries();

}  // namespace orrery::launch
