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
/// Refuses: orrery-bench runs this scenario by itself, and other libraries have no teams.
void recovery(Run& run);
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
