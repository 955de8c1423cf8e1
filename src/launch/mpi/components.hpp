// Whether a program can load Orrery's components for Open MPI.
#pragma once

#include <filesystem>

#include "base/outcome.hpp"

namespace orrery::launch {

/// Their folder, or why the program must do without them. They use Open MPI's internal structures,
/// so they fit only the very build that they were built for.
Outcome<std::filesystem::path> find_components_for(const std::filesystem::path& program);

}  // namespace orrery::launch
