// Lays the marks of a job's endpoints over each other.
#pragma once

#include "cli/trace/recording.hpp"

namespace orrery::cli {

/// Endpoints whose n-th marks end the same step. Each has made at least one.
using Series = std::vector<Incarnation>;

/// In order of time. Each generation of a team has endpoints of its own, and so is a series.
std::vector<Series> find_series(const Recording& recording);

}  // namespace orrery::cli
