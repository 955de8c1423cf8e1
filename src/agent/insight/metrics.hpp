#pragma once

#include <string>

#include "wire/snapshot.hpp"

namespace orrery::agent {

/// One machine's counters and budgets, in Prometheus's text format. Its length doesn't depend on
/// the job's size, and it names no tag, peer or process.
std::string format_metrics(const wire::Snapshot& snapshot);

}  // namespace orrery::agent
