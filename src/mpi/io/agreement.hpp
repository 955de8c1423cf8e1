// Steps of a collective call on a file that may fail at only some members.
#pragma once

#include "mpi/io/ompio.hpp"

namespace orrery::mpi::io {

/// The members go on only if all of them can, and only once all have come this far.
int agree_on(int own_error, MPI_Comm comm);

/// For arguments that all members must give alike. Otherwise it fails at every one, with
/// MPI_ERR_NOT_SAME. It returns only once all have come this far.
int require_same(std::int64_t first, std::int64_t second, MPI_Comm comm);

/// For just before Open MPI opens the file itself. A member that can't, as its machine has no such
/// file, would leave the others waiting for it.
void make_opening_unanimous(ompio_file_t& state);

}  // namespace orrery::mpi::io
