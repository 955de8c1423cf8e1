// Reduction kernels for the predefined datatypes whose bytes Open MPI takes for another type's.
// Collectives, MPI_Reduce_local and one-sided accumulates all use these.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "mpi/open_mpi.hpp"

namespace orrery::mpi::op {

/// Fortran's REAL*16 is IEEE binary128. On x86 a long double has the same size and another format.
#ifdef __SIZEOF_FLOAT128__
using Quadruple = __float128;
#else
using Quadruple = long double;
#endif

/// The C++ type that such a datatype really holds. The values mean the same in every process.
enum class Number : std::uint8_t { int8, int64, uint64, quadruple, quadruple_complex };

/// Returns what a predefined datatype holds, if Open MPI computes wrongly with it under `op`.
std::optional<Number> find_kernel(MPI_Op op, MPI_Datatype element);

/// Combines `count` elements of `left` and `right` into `results`, which may be either of them.
/// Nothing needs to be aligned. `op` and `number` must have come through `find_kernel`.
void reduce(MPI_Op op, Number number, const void* left, const void* right, void* results,
            std::size_t count);

}  // namespace orrery::mpi::op
