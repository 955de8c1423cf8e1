#pragma once

#include <string>
#include <vector>

#include "base/time.hpp"
#include "bench/backend/backend.hpp"
#include "bench/harness/buffer.hpp"

namespace orrery::bench {

/// Departures from the Larkspur step, to check that nothing is fitted to its one shape.
struct Variations {
  int halos = 3000;
  std::uint64_t largest_halo_bytes = 4 * kibibyte;
  int tags = 4;  ///< Few, so that most matches are decided by order.
  double wildcard_share = 0.1;
  double late_share = 0.1;
  int block_pieces = 1;
  int reads = 2000;
  std::uint64_t largest_node_bytes = 4 * kibibyte;
  int chains = 8;
  int threads = 1;
  std::size_t backlog = 0;
  // These are off since the brief's step has none of them. They make nothing in Orrery faster.
  /// Shows what uneven load costs: 7.8 ms a step, against about 6. Turn it on after a change to
  /// fairness. See journal/varying-the-step.md and journal/after-the-speed-work.md.
  bool hot_ranks = false;
  /// Takes out the time that no library could hide. Turn it on to see what is left on a slow link.
  /// On loopback no gain showed. See journal/measuring-a-step.md and journal/baseline.md.
  bool late_blocks_with_slack = false;
  /// Shows what registering costs: 7.4 ms a step, against about 6. Turn it on after a change to
  /// pinning. See journal/varying-the-step.md and journal/after-the-speed-work.md.
  bool fresh_buffers = false;
  /// Shows who pays for the page faults of a receive. Turn it on after a change to the copies. See
  /// journal/looking-for-cliffs.md.
  bool untouched_pages = false;
  /// Shows what first contacts cost: on 500 machines a step of 5.7 s, against 1.4. Turn it on after
  /// a change to links. See journal/where-the-time-goes.md.
  bool far_reads = false;
};

/// The command line. Its help, in command_line.cpp, explains each field.
struct Options {
  Layout layout;
  int steps = 0;
  double scale = 1;
  double compute_ms = 400;
  double compute_us = 20;
  std::size_t bytes = 16;
  Matching matching = Matching::separate;
  double work_rate = 0;
  double link_gbit = 0;
  std::uint64_t seed = 1;
  /// The allocator's memory costs 0.42 CPU seconds for each GB instead of 0.65. It is off since
  /// most programs bring their own memory. Turn it on to measure those that don't. See
  /// journal/after-the-speed-work.md.
  Memory memory = Memory::malloc;
  /// Gives MPI a chance to advance during compute, which took Open MPI's step ratio from 1.584 to
  /// 1.574. It is off since plain programs make no such calls. Turn it on to give the peers their
  /// best. See journal/measuring-a-step.md and journal/baseline.md.
  bool testsome = false;
  // These three make nothing faster, and are off since they change or slow the frozen step. See
  // journal/timing-the-phases.md.
  /// Turn it on to see where a step's time goes.
  bool phases = false;
  /// Turn it on where the machines have fewer cores than ranks.
  bool sleep_compute = false;
  /// Turn it on where the machines differ in speed, as a load balancer would make up for that.
  bool own_work_rate = false;
  // These two change only what is printed, so they have no figure and no journal entry. They are
  // off since a table suits a person. Turn on the first for scripts, and both for plots.
  bool json = false;
  bool each_step = false;
  Variations variations;
  std::uint64_t state_mb = 64;
  int copies = 3;
  std::string only;
  std::string tcp_host = "127.0.0.1";

  /// Off since the benchmark usually starts its own job. Turn it on under mpirun or srun. It is no
  /// gain to measure, and has no journal entry.
  bool in_job = false;
  double unlimited_rate = 0;  ///< What `pinning` reached with no budget, in GB/s.
  std::int64_t launched_at = Clock::now().time_since_epoch().count();
  /// What this program did not recognize, and so is meant for whatever places the ranks.
  std::vector<std::string> launcher_arguments;

  /// `full` times the scale, but at least `least`.
  [[nodiscard]] std::size_t scaled(std::size_t full, std::size_t least = 1) const {
    return std::max(least, static_cast<std::size_t>(static_cast<double>(full) * scale));
  }
};

}  // namespace orrery::bench
