#include "faults/checker/lateness.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace orrery::faults {

void Lateness::add(std::string job, Punctuality punctuality) {
  const auto better = std::ranges::find_if(jobs_, [&](const Job& each) {
    return each.punctuality.worst_ratio < punctuality.worst_ratio;
  });
  jobs_.insert(better, {std::move(job), std::move(punctuality)});
}

void Lateness::print(std::size_t examples) const {
  fmt::print("{:36}{:>10}{:>8}{:>8}{:>15}{:>9}{:>10}{:>12}\n", "promise 5", "judged", "late",
             "worst", "saved by host", "unsure", "apart", "over bound");
  for (const auto& [name, job] : jobs_) {
    fmt::print("{:36}{:10}{:8}{:8.2f}{:15}{:9}{:10}{:12}\n", name, job.judged, job.late,
               job.worst_ratio, job.saved_by_stalls, job.unsure, job.apart, job.apart_over_bound);
  }
  for (const auto& [name, job] : std::span(jobs_).first(std::min(examples, jobs_.size()))) {
    if (job.late == 0) continue;
    fmt::print("LATE {}, {} times. The worst took {}\n    By second:", name, job.late,
               job.worst_example);
    for (const auto& [start, count] : job.late_by_second) fmt::print(" {}:{}", start, count);
    fmt::print("\n");
  }
  fmt::print("\n");
}

std::size_t Lateness::total() const {
  std::size_t total = 0;
  for (const Job& job : jobs_) total += job.punctuality.late;
  return total;
}

double Lateness::worst_ratio() const {
  return jobs_.empty() ? 0 : jobs_.front().punctuality.worst_ratio;
}

std::string Lateness::by_job() const {
  std::vector<std::string> members;
  for (const auto& [name, job] : jobs_) {
    if (job.late == 0) continue;
    members.push_back(
        fmt::format(R"("{}": {{"late": {}, "worst": {:.2f}}})", name, job.late, job.worst_ratio));
  }
  return fmt::format("{}", fmt::join(members, ", "));
}

}  // namespace orrery::faults
