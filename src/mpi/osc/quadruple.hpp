// Arithmetic in Fortran's quadruple precision, whose bytes Open MPI takes for a long double's.
#pragma once

#include <cstddef>

#include "mpi/open_mpi.hpp"

namespace orrery::mpi::osc {

/// Whether the element is MPI_REAL16 or MPI_COMPLEX32, and the operator is defined on it.
bool is_quadruple(MPI_Op op, MPI_Datatype element);

/// Combines packed elements of `size` bytes into `values`. They need not be aligned.
void apply_in_quadruple(MPI_Op op, std::size_t size, const char* operands, char* values,
                        std::size_t length);

}  // namespace orrery::mpi::osc
