// The pieces of one read or write, given to the component 'posix' in portions that it can take.
//
// Its data sieving never gets past a piece that is longer than its buffer, and the system moves no
// more than 2 GB in one call.
#pragma once

#include <span>

#include "mpi/io/ompio.hpp"

namespace orrery::mpi::io {

using Pieces = std::span<mca_common_ompio_io_array_t>;
using Transfer = ssize_t (*)(ompio_file_t*);

inline Pieces pieces_of(const ompio_file_t& state) {
  return {state.f_io_array, static_cast<std::size_t>(state.f_num_of_io_entries)};
}

/// Returns the bytes that were moved, or a negative error.
ssize_t transfer_in_portions(ompio_file_t& state, Transfer transfer);

}  // namespace orrery::mpi::io
