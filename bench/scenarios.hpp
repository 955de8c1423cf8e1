#pragma once

#include "bench/harness/run.hpp"

namespace orrery::bench {

std::span<const Scenario> scenarios();

void larkspur(Run& run);
void deadline(Run& run);
void incast(Run& run);
Outcome<Arguments> prepare_incast(const Options& options, const TrialJob& trial);
void pinning(Run& run);
Outcome<Arguments> prepare_pinning(const Options& options, const TrialJob& trial);
/// These two refuse: orrery-bench runs them by itself, and other libraries have no teams.
void recovery(Run& run);
void tail(Run& run);
inline bool runs_in_team(const Scenario& scenario) {
  return scenario.function == recovery || scenario.function == tail;
}
void latency(Run& run);
void burst(Run& run);
void rate(Run& run);
void stencil(Run& run);
void collectives(Run& run);
void read_while_computing(Run& run);
void read_while_blocks_flow(Run& run);
void block(Run& run);
void strided(Run& run);
void features(Run& run);
void sweep(Run& run);
void matching(Run& run);
void idle(Run& run);
void all_to_all(Run& run);
void raw_tcp(Run& run);

}  // namespace orrery::bench
