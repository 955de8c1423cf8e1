#pragma once

#include <string>
#include <vector>

#include "base/time.hpp"
#include "bench/backend/backend.hpp"
#include "bench/harness/buffer.hpp"

namespace orrery::bench {

/// Departures from the Larkspur step, to check that nothing is fitted to its one shape.
struct Variations {
  double late_share = 0.1;
  int chains = 8;
  int threads = 1;
  std::size_t backlog = 0;
  bool hot_ranks = false;
  bool late_blocks_with_slack = false;
  bool fresh_buffers = false;
};

/// The command line. Its help, in command_line.cpp, explains each field.
struct Options {
  Layout layout;
  int steps = 0;
  double scale = 1;
  double compute_ms = 400;
  double work_rate = 0;
  double link_gbit = 0;
  std::uint64_t seed = 1;
  Memory memory = Memory::malloc;
  bool testsome = false;
  bool json = false;
  bool each_step = false;
  Variations variations;
  std::string only;
  std::string tcp_host = "127.0.0.1";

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
