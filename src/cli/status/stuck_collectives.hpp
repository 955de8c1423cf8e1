// The collectives in which ranks have long waited, read from the tags of their steps.
#pragma once

#include <set>

#include "cli/status/job_snapshot.hpp"

namespace orrery::cli {

/// One group's.
struct StuckCollective {
  std::string name;  ///< Such as "allreduce in context 2".
  std::set<PartyIndex> inside;
  /// Agents don't know a group's members. So unless it is the world, these are only the ones for
  /// whom somebody waits directly.
  std::set<PartyIndex> absent;
};

std::vector<StuckCollective> find_stuck_collectives(const JobSnapshot& job_snapshot);

}  // namespace orrery::cli
