// Datatypes as they lie in a file of the representation external32, where a long has four bytes.
#pragma once

#include <cstdint>
#include <memory>
#include <tuple>

#include "mpi/open_mpi.hpp"

namespace orrery::mpi::io {

/// Open MPI has one kind of element for long doubles and quadruple precision. These spare bits in a
/// datatype's set of elements tell them apart, and every datatype inherits that set from its parts.
inline constexpr std::uint32_t has_quadruple = 1U << 30;
inline constexpr std::uint32_t has_long_double = 1U << 31;

/// Leaves a predefined type alone.
struct FreeType {
  void operator()(MPI_Datatype type) const;
};
using OwnedType = std::unique_ptr<ompi_datatype_t, FreeType>;

/// Whether any of its elements is shorter in the file than in memory.
bool shrinks_in_external32(MPI_Datatype type);

/// For a type that shrinks: a committed one whose layout in memory is that type's in the file.
/// Displacements in elements shrink with them, and those in bytes stay. Null if it can't be made.
OwnedType external32_twin(MPI_Datatype type);

/// The bytes that one item's data takes in the file.
std::size_t external32_size(MPI_Datatype type);

/// A committed type with the same layout, in which each number of quadruple precision is a list of
/// bytes in the order of external32. Null if it can't be made.
OwnedType without_quadruples(MPI_Datatype type);

/// Makes a call that converts its datatype to or from external32. A conversion can't tell the two
/// formats apart within one datatype, so it gets a stand-in for such a mixture.
template <typename... Arguments>
int with_one_format(int (*call)(Arguments...), Arguments... arguments) {
  std::tuple all(arguments...);
  auto& type = std::get<MPI_Datatype>(all);
  OwnedType stand_in;
  if ((~type->super.bdt_used & (has_quadruple | has_long_double)) == 0) {
    stand_in = without_quadruples(type);
    if (!stand_in) return MPI_ERR_TYPE;
    type = stand_in.get();
  }
  return std::apply(call, all);
}

}  // namespace orrery::mpi::io
