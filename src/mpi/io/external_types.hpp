// Datatypes as they lie in a file of the representation external32, where a long has four bytes.
#pragma once

#include <memory>

#include "mpi/open_mpi.hpp"

namespace orrery::mpi::io {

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

}  // namespace orrery::mpi::io
