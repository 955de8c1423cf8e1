#pragma once

#include <cstddef>
#include <filesystem>

#include "faults/record.hpp"

namespace orrery::faults {

/// The client's command line, which main.cpp describes. Times are absolute, so that a restarted
/// rank agrees with the others.
struct Options {
  std::filesystem::path records;
  Time until = 0;
  Time pace = 30 * millisecond;
  std::size_t block_bytes = 1 << 20;
  Time late_blocks = 0;
  Time strangers_from = 0;
  Time strangers_every = 0;
  bool to_itself = false;
  bool bulk = false;
  std::size_t mixed_collectives = 0;
  std::size_t pile = 0;
  bool pile_only = false;
  Time long_compute = 0;
  bool observed = false;
  std::size_t buffered_stream = 0;
  Time late_farewell = 3 * second;
  bool roll_call = false;
  Time clock_error = 0;
};

}  // namespace orrery::faults
