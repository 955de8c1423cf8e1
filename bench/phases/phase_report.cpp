#include "bench/phases/phase_report.hpp"

#include <functional>
#include <map>

#include "bench/harness/samples.hpp"
#include "bench/phases/common_clock.hpp"

namespace orrery::bench {
namespace {

using Steps = std::span<const StepTable>;

struct Name {
  std::string_view key;
  std::string_view label;
};

constexpr std::array<Name, Phase::count> phase_names{{
    {"barrier", "left the barrier"},
    {"posts", "posted"},
    {"compute", "computed"},
    {"reads", "reads done"},
    {"halos", "halos done"},
    {"blocks", "blocks done"},
    {"allreduce", "allreduce done"},
}};

constexpr std::array<Name, Part::count> part_names{{
    {"barrier", "still in the barrier"},
    {"compute", "computing"},
    {"library", "sending, and in other calls meanwhile"},
    {"queued", "kept from its core by other threads"},
    {"stolen", "kept by the host or interrupts, or blocked"},
    {"reads", "waiting for reads"},
    {"halos", "waiting for halos"},
    {"blocks", "waiting for blocks"},
    {"others", "waiting for others"},
}};

constexpr std::array<Name, Reason::count> reason_names{{
    {"barrier", "left the barrier late"},
    {"compute", "had a slower core"},
    {"library", "spent longer in calls"},
    {"queued", "lost a core to other threads"},
    {"stolen", "lost a core to the host or interrupts"},
    {"reads", "waited for reads"},
    {"halos", "waited for halos"},
    {"blocks", "waited for a block"},
    {"slow_machine", "waited for a transfer with a slow machine"},
    {"late_receive", "waited for a message whose receive came late"},
}};

constexpr std::size_t most_machines_named = 5;

Samples over(Steps steps, const auto& figure) {
  Samples samples;
  for (const StepTable& step : steps) samples.add(std::invoke(figure, step));
  return samples;
}

double mean(Steps steps, const auto& figure) {
  const Samples samples = over(steps, figure);
  return std::reduce(samples.values().begin(), samples.values().end()) / steps.size();
}

void add_time(Report& report, std::string_view group, Name name, double milliseconds) {
  report.add(fmt::format("phases/{}/{}_ms", group, name.key), milliseconds,
             fmt::format("  {}", name.label));
}

/// Each of the three is a time that no library could beat, so the longest is the limit.
void report_limit(Report& report, Steps steps, const LimitTerms& terms) {
  const double compute = over(steps, &StepTable::compute_ms).median();
  const double trip = over(steps, &StepTable::round_trip_ms).median();
  const double bytes = over(steps, &StepTable::busiest_machine_bytes).median();
  int hops = 0;
  for (int reached = 1; reached < terms.layout.machines; reached *= CommonClock::fan_out) ++hops;
  const double computing = compute + hops * trip / 2;
  const double reading = compute / 2 + terms.remote_reads_in_a_chain * trip;
  const double wire = terms.link_gbit > 0 ? 8 * bytes / (terms.link_gbit * 1e6) : 0;

  const Samples whole =
      over(steps, [](const StepTable& step) { return step.finished[Phase::allreduce].back(); });
  report.add_text("\nWhere the time goes, in ms");
  report.add("phases/step_ms", whole.median(), "the median step");
  report.add("phases/worst_step_ms", whole.percentile(100), "the worst step");
  report.add("phases/limit_ms", std::max({computing, reading, wire}), "the limit, the longest of");
  add_time(report, "limits",
           {"compute", fmt::format("the mean compute, and {} x half a round trip", hops)},
           computing);
  add_time(report, "limits",
           {"reads", fmt::format("the silence, and a chain's {:.0f} round trips",
                                 terms.remote_reads_in_a_chain)},
           reading);
  if (terms.link_gbit > 0) {
    add_time(report, "limits",
             {"wire", fmt::format("the busiest link's bytes at {} Gbit/s", terms.link_gbit)}, wire);
  } else {
    report.add_text("  the busiest link's time", "not counted without --link-gbit");
  }
  report.add("phases/busiest_link_bytes", static_cast<std::uint64_t>(bytes),
             "the busiest link, one way");
  report.add("phases/round_trip_ms", trip, "a round trip between steps");
  report.add("phases/clock_error_ms", over(steps, &StepTable::clock_error_ms).median(),
             "the machines' clocks agree to within");
}

void report_ends(Report& report, Steps steps) {
  constexpr std::array<std::string_view, 3> marks{"half", "p90", "last"};
  report.add_text("\nWhen machines had finished, medians",
                  fmt::format("{:>9}{:>9}{:>9}", "half", "90%", "last"));
  for (std::size_t phase = 0; phase < Phase::count; ++phase) {
    Spread spread{};
    for (std::size_t mark = 0; mark < marks.size(); ++mark) {
      spread[mark] =
          over(steps, [&](const StepTable& step) { return step.finished[phase][mark]; }).median();
      report.add(fmt::format("phases/finished/{}/{}_ms", phase_names[phase].key, marks[mark]),
                 spread[mark]);
    }
    report.add_text(std::string(phase_names[phase].label),
                    fmt::format("{:9.1f}", fmt::join(spread, "")));
  }
  const Samples tail = over(steps, [](const StepTable& step) {
    return step.finished[Phase::blocks][2] - step.finished[Phase::blocks][1];
  });
  report.add("phases/long_tail_ms", tail.median(), "the long tail: blocks, from 90% to the last");
}

void report_spending(Report& report, Steps steps) {
  report.add_text("\nThe mean rank, until 90% had their blocks");
  for (std::size_t part = 0; part < Part::count; ++part) {
    add_time(report, "spent", part_names[part],
             mean(steps, [&](const StepTable& step) { return step.spent[part]; }));
  }
  report.add_text("\nThe mean core, over the whole step");
  for (const auto& [name, field] :
       {std::pair{Name{"interrupts", "in interrupts"}, &CoreTimes::interrupts_ms},
        std::pair{Name{"stolen", "stolen by the host"}, &CoreTimes::stolen_ms},
        std::pair{Name{"disk", "waiting for a disk"}, &CoreTimes::disk_ms}}) {
    add_time(report, "core", name,
             mean(steps, [field = field](const StepTable& step) { return step.core.*field; }));
  }
  report.add_text("\nThe mean machine, during its compute");
  add_time(report, "machine", {"helpers", "CPU time of the library's own threads"},
           mean(steps, &StepTable::helpers_ms));
}

void report_stragglers(Report& report, Steps steps) {
  report.add_text("\nThe last rank, beyond the median rank");
  for (std::size_t part = 0; part < Part::others; ++part) {
    add_time(report, "last_rank", part_names[part],
             mean(steps, [&](const StepTable& step) { return step.last_rank_excess[part]; }));
  }

  std::array<std::uint64_t, Reason::count> by_reason{};
  std::map<int, int> by_machine;
  for (const StepTable& step : steps) {
    for (const Straggler& straggler : step.stragglers) {
      ++by_reason[straggler.reason];
      ++by_machine[straggler.machine];
    }
  }
  report.add_text(fmt::format("\nWhy the last {} of each step came last, counts",
                              steps.front().stragglers.size()));
  for (std::size_t reason = 0; const auto& [key, label] : reason_names) {
    const std::uint64_t count = by_reason[reason++];
    report.add(fmt::format("phases/reasons/{}", key), count,
               count > 0 ? fmt::format("  {}", label) : "");
  }

  std::vector<std::pair<int, int>> blamed(by_machine.begin(), by_machine.end());
  std::ranges::stable_sort(blamed, std::greater(), &std::pair<int, int>::second);
  blamed.resize(std::min(blamed.size(), most_machines_named));
  std::vector<std::string> words;
  for (const auto& [machine, count] : blamed) {
    report.add(fmt::format("phases/causers/machine_{}", machine),
               static_cast<std::uint64_t>(count));
    words.push_back(fmt::format("{} ({})", machine, count));
  }
  report.add_text("the machines most often behind that", fmt::to_string(fmt::join(words, ", ")));
}

}  // namespace

void report_phases(Report& report, Steps steps, const LimitTerms& terms) {
  report_limit(report, steps, terms);
  report_ends(report, steps);
  report_spending(report, steps);
  report_stragglers(report, steps);
}

void report_requests(Report& report, std::string_view kind, const Histogram& times) {
  const auto count = static_cast<std::uint64_t>(times.total());
  report.add(fmt::format("phases/{}/timed", kind), count);
  report.add_text(fmt::format("\nSingle {}, of {} timed", kind, count));
  add_time(report, kind, {"p50", "the typical one"}, times.percentile(50));
  add_time(report, kind, {"p99", "the slowest 1% take at least"}, times.percentile(99));
}

}  // namespace orrery::bench
