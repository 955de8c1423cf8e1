#include "bench/scenarios.hpp"

namespace orrery::bench {

void recovery(Run& run) {
  run.backend.count_error("recovery needs Orrery's own interface");
}

void tail(Run& run) {
  run.backend.count_error("tail needs Orrery's own interface");
}

std::span<const Scenario> scenarios() {
  constexpr Layout reference{.machines = 3, .ranks_per_machine = 8};
  constexpr Layout pair{.machines = 2, .ranks_per_machine = 1};
  constexpr Layout local_pair{.machines = 1, .ranks_per_machine = 2};
  static constexpr Scenario all[] = {
      {"larkspur", "Halos, blocks and reads around a fixed compute", larkspur, reference, 300, 1},
      {"deadline", "Every transfer against its bound, while ranks compute", deadline, {4, 2}, 1, 2},
      {"incast",
       "1,000 senders, and a rank that has posted nothing",
       incast,
       {126, 8},
       200,
       3,
       prepare_incast},
      {"pinning",
       "12 GB of buffers through a 2 GB pin budget",
       pinning,
       {5, 8},
       3,
       2,
       prepare_pinning},
      {"recovery", "Larkspur with checkpoints, and a machine lost at its busiest", recovery,
       reference, 300, 1},
      {"tail", "Larkspur in a team that replaces slow and lost machines", tail, reference, 300, 1},
      {"latency", "A message of 16 B or --bytes, one way", latency, pair, 50, 2},
      {"burst", "Bursts of 2,000 messages of 256 B", burst, pair, 200, 2},
      {"rate", "Windows of 64 small messages, between many pairs at once", rate, {1, 8}, 20, 2},
      {"stencil", "Compute, six halos and two allreduces", stencil, reference, 1000, 1},
      {"collectives", "Short and long ones, and one beside compute", collectives, reference, 9, 1},
      {"features", "Every feature, at lengths that --seed chooses", features, {2, 4}, 7, 2},
      {"read", "256 B reads from a computing rank", read_while_computing, pair, 5, 2},
      {"busy-read", "The same while blocks flow both ways", read_while_blocks_flow, pair, 5, 2},
      {"block", "One 256 MB block: its rate, and its CPU time", block, pair, 10, 2},
      {"strided", "A strided message of 256 MB, in blocks of --bytes", strided, pair, 5, 2},
      {"sweep", "The automatic protocol beside each forced one", sweep, pair, 11, 2},
      {"matching", "Matching among 100 and among 100,000", matching, local_pair, 20, 2},
      {"idle", "The CPU time of an agent with nothing to do", idle, pair, 3, 1},
      {"all-to-all", "Every rank to every other, and the cost at rest", all_to_all, {16, 8}, 1, 2},
      {"tcp", "Plain sockets, as a yardstick", raw_tcp, pair, 10, 2},
  };
  return all;
}

}  // namespace orrery::bench
