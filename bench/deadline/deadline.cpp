// Holds every transfer of every case to twice its wire time plus 50 ms, while all ranks compute.
#include "bench/deadline/cases.hpp"
#include "bench/deadline/tally.hpp"
#include "bench/deadline/trial.hpp"
#include "bench/deadline/yardstick.hpp"
#include "bench/scenarios.hpp"

namespace orrery::bench {
namespace {

constexpr int most_plays = 3;

/// Only the library knows which machines have met so far, and the cold case may have been left out.
/// So all pairs meet here, and the bounds of the other cases have one round trip.
void make_contact(Run& run) {
  if (run.layout.place_of(run.rank) != 0) return;
  const int ranks = run.layout.ranks();
  run.backend.reserve(2);
  for (int distance = 0; (distance += run.layout.ranks_per_machine) < ranks;) {
    run.backend.receive(0, (run.rank + ranks - distance) % ranks, 0, {});
    run.backend.send(1, (run.rank + distance) % ranks, 0, {});
    run.backend.wait_all({0, 2});
  }
}

/// Collective. How many pairs of machines are connected, or zero if the library doesn't say.
std::uint64_t connected_pairs(Run& run) {
  const auto statistics = run.backend.statistics();
  const bool counts = statistics && run.layout.place_of(run.rank) == 0;
  const double ends = counts ? static_cast<double>(statistics->connected_machines) : 0;
  return static_cast<std::uint64_t>(run.backend.combined(ends, Combine::sum)) / 2;
}

/// Collective. Runs each kind of collective that a trial uses, as those connect machines too, and
/// returns how many pairs are still not connected. In a small job there may be none.
std::uint64_t pairs_yet_to_meet(Run& run) {
  Buffer page = run.buffer();
  run.backend.expose(page.resize(page_bytes));
  run.backend.withdraw();
  const std::uint64_t machines = run.layout.machines;
  return machines * (machines - 1) / 2 - connected_pairs(run);
}

/// Plays the case only once, since a second play would not be cold.
void play_cold(Run& run, Compute& compute, const Capacity& capacity, const Case& cold,
               Tally& tally) {
  const std::vector<int> cores = cores_to_watch(run);
  const std::uint64_t pairs = pairs_yet_to_meet(run);
  run.report.add("first_contacts", pairs, "pairs of machines that had yet to meet");
  if (pairs == 0) {
    if (run.options.only.empty() || run.rank != 0) return;
    return run.backend.count_error("all machines have met already; try --machines 16");
  }
  Buffer memory = run.buffer();
  Trial trial(run, cold.transfers, capacity, 0, memory);
  const Timings timings =
      trial.perform(compute, agree_on_zero(run), Testing::after_the_last_deadline, cores);
  if (run.rank == 0) tally.add(cold, timings, capacity, true);
}

Tally play_all(Run& run, Compute& compute, const Capacity& capacity, std::span<const Case> cases) {
  const std::vector<int> cores = cores_to_watch(run);
  Buffer memory = run.buffer();
  Tally tally;
  std::uint64_t trials = 0;
  if (!cases.empty() && cases.front().is_cold()) {
    play_cold(run, compute, capacity, cases.front(), tally);
    cases = cases.subspan(1);
  }
  make_contact(run);
  const auto play = [&](const Case& next, Testing testing) {
    for (int plays = 1; run.healthy(); ++plays) {
      Trial trial(run, next.transfers, capacity, ++trials, memory);
      const Timings timings = trial.perform(compute, agree_on_zero(run), testing, cores);
      const bool again = run.rank == 0 && tally.add(next, timings, capacity, plays == most_plays);
      if (run.backend.combined(again ? 1 : 0, Combine::sum) == 0) return;
    }
  };
  for (int step = 0; step < run.options.steps; ++step) {
    for (const Case& next : cases) {
      play(next, Testing::after_the_last_deadline);
      play(next, Testing::at_each_deadline);
    }
  }
  return tally;
}

}  // namespace

/// No block is sent as a warm-up, so the first block also pays for opening the bulk connections.
void deadline(Run& run) {
  Compute compute(run.calibrate());
  const Capacity capacity = measure_capacity(run, compute);
  const std::vector<Case> cases = deadline_cases(run.options, capacity);
  if (cases.empty()) run.backend.count_error("there is no case named " + run.options.only);

  const Tally tally = play_all(run, compute, capacity, cases);
  // These count only now, because an error would have ended the run before the remaining cases.
  for (const std::string& late : tally.late()) run.backend.count_error(late);
  if (run.layout.machines > 1) {
    run.report.add("link_gigabytes_per_s", capacity.port.front() / 1e9, "link, GB/s");
    run.report.add("round_trip_us", 1e6 * capacity.round_trip, "round trip, us");
  }
  run.report.add("copy_gigabytes_per_s", capacity.copy / 1e9, "plain copy, GB/s");
  tally.write(run.report);
}

}  // namespace orrery::bench
