#include "bench/phases/step_table.hpp"

#include <limits>

#include "bench/harness/samples.hpp"

namespace orrery::bench {
namespace {

/// A machine is slow if it lost this much more of its time than the median machine did.
constexpr double slow_share = 0.15;

struct Machine {
  int index = 0;
  std::span<const RankStep> ranks;

  [[nodiscard]] const RankStep& last_in(int phase) const {
    return *std::ranges::max_element(ranks, {},
                                     [&](const RankStep& rank) { return rank.ended[phase]; });
  }
  [[nodiscard]] double ended(int phase) const { return last_in(phase).ended[phase]; }
  [[nodiscard]] double sum(double RankStep::*field) const {
    double total = 0;
    for (const RankStep& rank : ranks) total += rank.*field;
    return total;
  }
};

/// A rank's time from `first` to `last`. If that ends within its compute, each part of the compute
/// is cut alike.
Parts parts_of(const RankStep& rank, double first,
               double last = std::numeric_limits<double>::max()) {
  const auto ended = [&](int phase) { return std::min(rank.ended[phase], last); };
  const double span = rank.ended[Phase::compute] - rank.ended[Phase::barrier];
  const double share = span > 0 ? (ended(Phase::compute) - ended(Phase::barrier)) / span : 0;
  Parts parts{};
  double left = span;
  for (const auto& [part, time] :
       {std::pair{Part::compute, rank.compute_ms}, std::pair{Part::library, rank.library_ms},
        std::pair{Part::queued, rank.queued_ms}, std::pair{Part::stolen, span}}) {
    const double taken = std::clamp(time, 0.0, left);
    parts[part] = share * taken;
    left -= taken;
  }
  parts[Part::barrier] = ended(Phase::barrier) - first;
  parts[Part::reads] = ended(Phase::reads) - ended(Phase::compute);
  parts[Part::halos] = ended(Phase::halos) - ended(Phase::reads);
  parts[Part::blocks] = ended(Phase::blocks) - ended(Phase::halos);
  return parts;
}

/// The share of its time that a machine lost to anything but the job's own threads.
double lost_share(const Machine& machine) {
  double kept = -machine.sum(&RankStep::helpers_ms);
  double computing = 0;
  double stolen = 0;
  double stepping = 0;
  for (const RankStep& rank : machine.ranks) {
    const Parts parts = parts_of(rank, 0);
    kept += parts[Part::queued] + parts[Part::stolen];
    computing += rank.ended[Phase::compute] - rank.ended[Phase::barrier];
    stolen += rank.core.stolen_ms;
    stepping += rank.ended[Phase::allreduce] - rank.ended[Phase::barrier];
  }
  // Ranks that sleep through their compute lose little of it, so the kernel's count matters too.
  return std::max(kept / computing, stolen / stepping);
}

/// What sets a rank or a machine apart from the median one.
class Comparison {
 public:
  Comparison(std::span<const RankStep> ranks, std::span<const Machine> machines, double first)
      : layout_{static_cast<int>(machines.size()), static_cast<int>(machines[0].ranks.size())},
        first_(first) {
    std::array<Samples, Part::count> samples;
    for (const RankStep& rank : ranks) {
      for (std::size_t part = 0; const double time : parts_of(rank, first)) {
        samples[part++].add(time);
      }
    }
    std::ranges::transform(samples, median_.begin(), &Samples::median);
    for (const Machine& machine : machines) lost_.add(lost_share(machine));
    most_lost_ = lost_.median() + slow_share;
  }

  [[nodiscard]] Parts excess_of(const Machine& machine) const {
    Parts excess = parts_of(machine.last_in(Phase::blocks), first_);
    std::ranges::transform(excess, median_, excess.begin(), std::minus());
    return excess;
  }

  [[nodiscard]] Straggler explain(const Machine& machine) const {
    const Parts excess = excess_of(machine);
    const auto part = static_cast<std::uint8_t>(
        std::max_element(excess.begin(), excess.begin() + Part::others) - excess.begin());
    if (part < Part::reads) return {part, machine.index};

    const Awaited& awaited =
        machine.last_in(Phase::blocks).awaited[part - Part::reads + Phase::reads];
    const int other = awaited.peer < 0 ? machine.index : layout_.machine_of(awaited.peer);
    const int slower = lost(other) > lost(machine.index) ? other : machine.index;
    if (lost(slower) > most_lost_) return {Reason::slow_machine, slower};
    return {awaited.posted_late ? std::uint8_t{Reason::late_receive} : part, machine.index};
  }

 private:
  [[nodiscard]] double lost(int machine) const { return lost_.values()[machine]; }

  Layout layout_;
  double first_;
  Parts median_{};
  Samples lost_;
  double most_lost_ = 0;
};

}  // namespace

StepTable::StepTable(std::span<const RankStep> ranks, Layout layout) {
  std::vector<Machine> machines;
  Samples round_trips;
  for (int index = 0; index < layout.machines; ++index) {
    const Machine& machine = machines.emplace_back(
        index, ranks.subspan(index * layout.ranks_per_machine, layout.ranks_per_machine));
    helpers_ms += machine.sum(&RankStep::helpers_ms) / layout.machines;
    busiest_machine_bytes = std::max({busiest_machine_bytes, machine.sum(&RankStep::sent_bytes),
                                      machine.sum(&RankStep::received_bytes)});
    clock_error_ms = std::max(clock_error_ms, machine.ranks[0].clock_error_ms);
    if (index > 0) round_trips.add(machine.ranks[0].round_trip_ms);
  }
  round_trip_ms = round_trips.median();

  double first = ranks[0].ended[Phase::barrier];
  for (const RankStep& rank : ranks) first = std::min(first, rank.ended[Phase::barrier]);
  for (int phase = 0; phase < Phase::count; ++phase) {
    Samples ends;
    for (const Machine& machine : machines) ends.add(machine.ended(phase) - first);
    finished[phase] = {ends.median(), ends.percentile(90), ends.percentile(100)};
  }

  const double most_finished = finished[Phase::blocks][1];
  const double weight = 1.0 / layout.ranks();
  for (const RankStep& rank : ranks) {
    for (std::size_t part = 0; const double time : parts_of(rank, first, first + most_finished)) {
      spent[part++] += weight * time;
    }
    compute_ms += weight * rank.compute_ms;
    core.interrupts_ms += weight * rank.core.interrupts_ms;
    core.stolen_ms += weight * rank.core.stolen_ms;
    core.disk_ms += weight * rank.core.disk_ms;
  }
  spent[Part::others] = most_finished - std::reduce(spent.begin(), spent.end());

  const Comparison comparison(ranks, machines, first);
  std::ranges::sort(machines, std::greater(),
                    [](const Machine& machine) { return machine.ended(Phase::blocks); });
  last_rank_excess = comparison.excess_of(machines.front());
  for (const Machine& machine : std::span{machines}.first(std::max(1, layout.machines / 10))) {
    stragglers.push_back(comparison.explain(machine));
  }
}

}  // namespace orrery::bench
