// An agent that ranks have started outlives them, and writes its trace some time after the events.
#pragma once

#include "cli/trace/recording.hpp"

namespace orrery::cli {

/// Waits a few seconds at most for each trace in the folder to hold all that has happened before
/// this call. Returns those that don't.
Recording::Files await_writers(const std::filesystem::path& folder);

}  // namespace orrery::cli
