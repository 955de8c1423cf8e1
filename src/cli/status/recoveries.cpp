#include "cli/status/views.hpp"

#include <set>

#include "cli/table.hpp"

namespace orrery::cli {
namespace {

std::string describe_loss(const JobSnapshot& job_snapshot, const wire::TeamRecovery& recovery) {
  if (recovery.lost_count == 0) return "lost no rank";
  const auto [ranks, machines] = lost_in(job_snapshot, recovery);
  const auto list = [](const char* noun, const std::vector<int>& numbers) {
    return fmt::format("{}{} {}", noun, numbers.size() > 1 ? "s" : "", format_ranges(numbers));
  };
  const std::string places =
      fmt::format("{} on {}", list("rank", ranks), list("machine", machines));
  if (recovery.lost_count == ranks.size()) return "lost " + places;
  return "lost " + count_of(recovery.lost_count, "rank") +
         (ranks.empty() ? "" : ", among them " + places);
}

}  // namespace

LostPlaces lost_in(const JobSnapshot& job_snapshot, const wire::TeamRecovery& recovery) {
  LostPlaces places;
  std::set<int> machines;
  for (const Rank rank : recovery.lost) {
    places.ranks.push_back(rank.value);
    machines.insert(static_cast<int>(job_snapshot.parties[rank.value].machine));
  }
  places.machines.assign(machines.begin(), machines.end());
  return places;
}

std::string recoveries_as_text(const JobSnapshot& job_snapshot) {
  if (job_snapshot.recoveries.empty()) return "";
  Table table;
  for (const wire::TeamRecovery& recovery : job_snapshot.recoveries) {
    table.add({fmt::format("generation {}", recovery.generation), count_of(recovery.size, "rank"),
               describe_loss(job_snapshot, recovery),
               fmt::format("went back to step {} in {:.2f} s", recovery.step,
                           recovery.milliseconds / 1e3)});
  }
  return "\nThe team's latest recoveries:\n" + table.text();
}

}  // namespace orrery::cli
