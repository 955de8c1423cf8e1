// The pieces of memory that a collective moves, and copies between them within a rank.
#pragma once

#include <cstddef>
#include <memory>

#include "mpi/pieces.hpp"

namespace orrery::mpi::coll {

inline std::ptrdiff_t extent_of(MPI_Datatype type) {
  return type->super.ub - type->super.lb;
}

/// A buffer, a count and a datatype, as a call of MPI names them.
struct Block {
  Block() = default;
  Block(const void* address, std::size_t item_count, MPI_Datatype item_type)
      : buffer(const_cast<void*>(address)), count(item_count), type(item_type) {}

  /// The length of the data without its gaps. Members agree on this, though not on counts or types.
  [[nodiscard]] std::size_t bytes() const { return count == 0 ? 0 : count * type->super.size; }
  [[nodiscard]] bool is_empty() const { return bytes() == 0; }
  [[nodiscard]] bool is_contiguous() const {
    return ompi_datatype_is_contiguous_memory_layout(type, count > 1 ? 2 : 1) != 0;
  }
  /// Where the data of a contiguous block begins.
  [[nodiscard]] char* first_byte() const { return place(buffer, type->super.true_lb); }
  [[nodiscard]] Block items(std::ptrdiff_t first, std::size_t how_many) const {
    return {place(buffer, first * extent_of(type)), how_many, type};
  }

  void* buffer = nullptr;
  std::size_t count = 0;
  MPI_Datatype type = MPI_BYTE;
};

struct Recycler {
  void operator()(char* memory) const;
};
/// Memory for a call's own use. It is null if there was none to be had.
using Scratch = std::unique_ptr<char[], Recycler>;
Scratch allocate(std::size_t bytes);

/// Copies what a message would. Returns MPI_ERR_TRUNCATE if not all of it fits.
int copy(const Block& from, const Block& to);

}  // namespace orrery::mpi::coll
