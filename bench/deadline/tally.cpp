#include "bench/deadline/tally.hpp"

#include "bench/deadline/bound.hpp"

namespace orrery::bench {
namespace {

/// A request is tested only once, so one that was unfinished then is late whatever the clock said.
constexpr double least_share_if_unready = 1.01;

}  // namespace

double Tally::Result::share() const {
  return std::max((taken - stalled) / bound, unready ? least_share_if_unready : 0);
}

std::string Tally::Result::describe() const {
  std::string text = fmt::format("{:.2f}: {:.1f} of {:.1f} ms", share(), 1e3 * taken, 1e3 * bound);
  if (stalled > 0) text += fmt::format(", less {:.1f} ms of host stalls", 1e3 * stalled);
  if (unready) text += ", and the completion was not ready";
  return text;
}

bool Tally::add(const Case& played, const Timings& timings, const Capacity& capacity,
                bool last_play) {
  const std::vector<double> wire = wire_times(played.transfers, timings.started, capacity);
  bool again = false;
  for (std::size_t index = 0; index < wire.size(); ++index) {
    const Result result{.taken = timings.ended(index) - timings.started[index],
                        .stalled = timings.stalls_measured ? timings.stalled[index] : 0,
                        .bound = bound_for(wire[index]),
                        .unready = timings.unready_at[index] > 0};
    if (result.tested_early() && !last_play) {
      again = true;
    } else {
      add(fmt::format("{}/{}", played.name, played.transfers[index].group), result);
    }
  }
  longest_blink_ = std::max(longest_blink_, timings.longest_blink);
  stalls_measured_ &= timings.stalls_measured;
  if (again) ++repeated_plays_;
  return again;
}

void Tally::add(const std::string& name, const Result& result) {
  Group& group = groups_[name];
  if (result.share() > group.worst.share()) group.worst = result;
  group.longest = std::max(group.longest, result.taken);
  longest_stall_ = std::max(longest_stall_, result.stalled);
  ++transfers_;
  if (result.unready) ++unready_;
  if (result.share() > 1) {
    ++group.late;
    late_.push_back(fmt::format("a transfer of {} was late, at {}", name, result.describe()));
  } else if (result.taken > result.bound) {
    ++saved_by_stalls_;
  }
}

void Tally::write(Report& report) const {
  double worst_of_all = 0;
  for (const auto& [name, group] : groups_) {
    report.add("cases/" + name + "/worst_over_bound", group.worst.share());
    report.add("cases/" + name + "/longest_ms", 1e3 * group.longest);
    report.add("cases/" + name + "/late", group.late);
    report.add("cases/" + name + "/worst", group.worst.describe(), name);
    worst_of_all = std::max(worst_of_all, group.worst.share());
  }
  report.add("longest_blink_ms", 1e3 * longest_blink_, "longest a rank was off its core, ms");
  report.add("host_stalls",
             stalls_measured_ ? "subtracted" : "not subtracted: real-time priority was refused",
             "host stalls");
  report.add("longest_host_stall_ms", 1e3 * longest_stall_, "most subtracted from a transfer, ms");
  report.add("saved_by_host_stalls", saved_by_stalls_, "in time only after that subtraction");
  report.add("repeated_plays", repeated_plays_, "plays repeated for a test that came early");
  report.add("transfers", transfers_, "transfers");
  report.add("late_transfers", static_cast<std::uint64_t>(late_.size()), "late transfers");
  report.add("unready_completions", unready_, "of those, with a completion not ready");
  report.add("worst_over_bound", worst_of_all, "worst time over its bound");
}

}  // namespace orrery::bench
