// MPI's predefined operators, in a form that means the same in every process.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "mpi/pieces.hpp"
#include "orrery/collective_types.hpp"

namespace orrery::mpi::op {

// Reduction kernels for the predefined datatypes whose bytes Open MPI takes for another type's.
// Collectives, MPI_Reduce_local and one-sided accumulates all use these.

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

/// Nothing unless Orrery has that operator on that predefined type.
std::optional<Operator> find_built_in(MPI_Op op, MPI_Datatype type);

/// A predefined operator on a predefined element. A pair such as MPI_SHORT_INT has gaps.
struct Arithmetic {
  std::uint8_t op = 0;        ///< Its place among the predefined ones.
  std::uint8_t function = 0;  ///< In the operator's table.
  std::uint8_t size = 0;
  std::uint8_t extent = 0;
  std::uint8_t first_length = 0;  ///< Of the element's bytes before its gap.
  std::uint8_t rest_at = 0;
  Element element{};  ///< Like the next, only for an operator that is built in.
  Reduction reduction{};

  /// Nothing if the operator isn't defined on the type's elements, or they aren't all alike.
  static std::optional<Arithmetic> of(MPI_Op op, MPI_Datatype type);
  /// Has only the size and the extent of the type's elements. Those are 0 unless all are alike.
  static Arithmetic without_operator(MPI_Datatype type);

  /// Combines packed elements into `values`. It touches nothing of Open MPI's that changes, so any
  /// thread may call it.
  void apply(const char* operands, char* values, std::size_t length) const {
    apply(operands, values, values, length);
  }
  /// The same, with what the values are `before` in another place.
  void apply(const char* operands, const char* before, char* values, std::size_t length) const;
};

}  // namespace orrery::mpi::op
