#include "faults/checker/lateness.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

namespace orrery::faults {

void Lateness::add(std::string job, Punctuality punctuality) {
  const auto better = std::ranges::find_if(jobs_, [&](const Job& each) {
    return each.punctuality.worst_ratio < punctuality.worst_ratio;
  });
  jobs_.insert(better, {std::move(job), std::move(punctuality)});
}

std::string Lateness::report() const {
  std::string text;
  for (const auto& [name, job] : jobs_ | std::views::reverse) {
    if (job.late == 0) continue;
    for (const LateTransfer& late : job.latest) {
      text += fmt::format(
          "LATE {}: {:.1f} ms, less {:.1f} for the host, with a bound of {:.1f}{}\n", name,
          to_ms(late.raw), to_ms(late.subtracted), to_ms(late.bound), late.evidence);
    }
    text += fmt::format("{} was late {} times. By second:", name, job.late);
    for (const auto& [start, count] : job.late_by_second)
      text += fmt::format(" {}:{}", start, count);
    text += "\n\n";
  }
  text += fmt::format("{:36}{:>10}{:>8}{:>7}{:>7}{:>7}{:>7}{:>15}{:>9}{:>10}{:>12}\n", "promise 5",
                      "judged", "late", "90%", "99%", "99.9%", "worst", "saved by host", "unsure",
                      "apart", "over bound");
  for (const auto& [name, job] : jobs_) {
    text += fmt::format("{:36}{:10}{:8}{:7.3f}{:7.2f}{:15}{:9}{:10}{:12}\n", name, job.judged,
                        job.late, fmt::join(job.percentiles, ""), job.worst_ratio,
                        job.saved_by_stalls, job.unsure, job.apart, job.apart_over_bound);
  }
  return text;
}

std::size_t Lateness::total() const {
  return sum_of(&Punctuality::late);
}

std::string Lateness::summary() const {
  Time stolen = 0;
  std::vector<std::string> by_job;
  for (const auto& [name, job] : jobs_) {
    stolen = std::max(stolen, job.stolen);
    if (job.late == 0) continue;
    const LateTransfer& worst = job.latest.back();
    by_job.push_back(fmt::format(R"("{}": {{"late": {}, "worst": {:.2f}, "raw_ms": {:.1f}, )"
                                 R"("subtracted_ms": {:.1f}, "bound_ms": {:.1f}}})",
                                 name, job.late, job.worst_ratio, to_ms(worst.raw),
                                 to_ms(worst.subtracted), to_ms(worst.bound)));
  }
  return fmt::format(R"("late": {}, "worst_late_ratio": {:.2f}, "judged": {}, )"
                     R"("saved_by_host": {}, "saved_by_holds": {}, )"
                     R"("stolen_s": {:.1f}, "late_by_job": {{{}}})",
                     total(), jobs_.empty() ? 0 : jobs_.front().punctuality.worst_ratio,
                     sum_of(&Punctuality::judged), sum_of(&Punctuality::saved_by_stalls),
                     sum_of(&Punctuality::saved_by_holds), to_seconds(stolen),
                     fmt::join(by_job, ", "));
}

std::size_t Lateness::sum_of(std::size_t Punctuality::*count) const {
  std::size_t sum = 0;
  for (const Job& job : jobs_) sum += job.punctuality.*count;
  return sum;
}

}  // namespace orrery::faults
