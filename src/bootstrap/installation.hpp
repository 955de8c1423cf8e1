// Finding the other parts of Orrery from wherever this one was built or installed.
#pragma once

#include <filesystem>
#include <optional>

#include "base/outcome.hpp"

namespace orrery::bootstrap {

/// A file such as "bin/orrery-agent", under the prefix that holds this very code. Passes over
/// one that another user, other than the owner of this code, may have planted there.
std::optional<std::filesystem::path> find_installed(const std::filesystem::path& relative);
/// The same, as if this code were in `own_file`.
std::optional<std::filesystem::path> find_installed(const std::filesystem::path& relative,
                                                    const std::filesystem::path& own_file);

/// ORRERY_AGENT if it is set, else the installation's agent, else the one on the PATH.
Outcome<std::filesystem::path> find_agent_program();

}  // namespace orrery::bootstrap
