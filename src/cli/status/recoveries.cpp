#include "cli/status/recoveries.hpp"

#include <set>

#include "cli/table.hpp"
#include "wire/team_note.hpp"

namespace orrery::cli {
namespace {

bool is_kept_posted(const wire::Pending& pending) {
  return pending.activity == wire::Activity::receive && pending.wait == wire::Wait::message &&
         (pending.context == wire::team_control_context ||
          pending.context == wire::team_shard_context ||
          pending.context == wire::team_report_context);
}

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

void extract_recoveries(JobSnapshot& job_snapshot, std::size_t rank_count) {
  std::vector<wire::TeamRecovery::Figure> figures;
  std::erase_if(job_snapshot.operations, [&](const Entry& entry) {
    const wire::Pending& pending = entry.pending;
    if (!is_kept_posted(pending)) return false;
    Party& party = job_snapshot.parties[entry.party];
    if (pending.context == wire::team_report_context) {
      party.is_spare |= pending.tag == wire::team_spare_tag;
      figures.push_back({pending.tag, pending.ignore});
    }
    party.operations -= party.operations > 0 ? 1 : 0;
    return true;
  });
  job_snapshot.recoveries = wire::TeamRecovery::decode(figures, rank_count);
}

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
