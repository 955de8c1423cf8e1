#include "cli/trace/step_marks.hpp"

#include <algorithm>

#include "wire/team_recovery.hpp"

namespace orrery::cli {
namespace {

/// Whether a team has recovered, and its last generation has fewer ranks than `count`. It tells of
/// that by receives, which are recorded like any other.
bool outnumbers_last_generation(std::size_t count, const Recording& recording) {
  std::vector<wire::TeamRecovery::Figure> figures;
  for (const Transfer& transfer : recording.transfers) {
    if (transfer.posted.context == wire::team_report_context)
      figures.push_back({transfer.posted.tag, transfer.posted.sequence});
  }
  const auto recoveries = wire::TeamRecovery::decode(figures, 0);
  return !recoveries.empty() && count > recoveries.back().size;
}

}  // namespace

std::vector<Series> find_series(const Recording& recording) {
  Series all;
  std::set<std::size_t> processes;
  for (const auto& [owner, endpoint] : recording.endpoints) {
    if (endpoint.marks.empty()) continue;
    all.push_back(owner);
    processes.insert(endpoint.process);
  }
  if (all.empty()) return {};
  // Where spares have replaced all working ranks, no process has marked in two generations.
  if (processes.size() == all.size() && !outnumbers_last_generation(all.size(), recording))
    return {all};

  const auto marks_of = [&](Incarnation owner) -> const auto& {
    return recording.endpoints.at(owner).marks;
  };
  std::ranges::stable_sort(all, {}, [&](Incarnation owner) { return marks_of(owner).front(); });
  std::vector<Series> found(1);
  std::multiset<std::int64_t> later_ends;  // The last marks of this series that are still to come.
  for (const Incarnation owner : all) {
    later_ends.erase(later_ends.begin(), later_ends.lower_bound(marks_of(owner).front()));
    // A rank that was stopped may mark a step long after the others have given its generation up.
    if (2 * later_ends.size() < found.back().size()) {
      found.emplace_back();
      later_ends.clear();
    }
    found.back().push_back(owner);
    later_ends.insert(marks_of(owner).back());
  }
  return found;
}

}  // namespace orrery::cli
