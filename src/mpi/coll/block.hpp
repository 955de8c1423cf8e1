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

// The ways in which MPI's collectives divide a buffer into one block for each peer.

/// It reads the program's arrays and types only when asked for a block, since MPI lets the members
/// that don't use them pass anything.
class Layout {
 public:
  /// Each peer has the same block.
  static Layout repeated(const void* buffer, int count, MPI_Datatype type) {
    Layout layout(buffer, count, type);
    layout.is_repeated_ = true;
    return layout;
  }
  /// Blocks of one length, in a row.
  Layout(const void* buffer, int count, MPI_Datatype type)
      : buffer_(buffer), count_(count), type_(type), has_one_length_(true) {}
  /// As in MPI_Gatherv, with displacements in items.
  Layout(const void* buffer, const int* counts, const int* displacements, MPI_Datatype type)
      : buffer_(buffer), type_(type), counts_(counts), displacements_(displacements) {}
  /// As in MPI_Alltoallw, with displacements in bytes.
  Layout(const void* buffer, const int* counts, const int* displacements, const MPI_Datatype* types)
      : buffer_(buffer), counts_(counts), displacements_(displacements), types_(types) {}
  /// As in MPI_Neighbor_alltoallw.
  Layout(const void* buffer, const int* counts, const MPI_Aint* offsets, const MPI_Datatype* types)
      : buffer_(buffer), counts_(counts), offsets_(offsets), types_(types) {}

  [[nodiscard]] bool is_in_place() const { return buffer_ == MPI_IN_PLACE; }
  [[nodiscard]] bool has_one_length() const { return has_one_length_; }

  Block operator[](int peer) const {
    if (types_ != nullptr) {
      const std::ptrdiff_t offset = offsets_ != nullptr ? offsets_[peer] : displacements_[peer];
      return {place(buffer_, offset), static_cast<std::size_t>(counts_[peer]), types_[peer]};
    }
    const Block whole(buffer_, 0, type_);
    if (counts_ != nullptr) return whole.items(displacements_[peer], counts_[peer]);
    return whole.items(is_repeated_ ? 0 : std::ptrdiff_t{peer} * count_, count_);
  }

 private:
  const void* buffer_;
  int count_ = 0;
  MPI_Datatype type_ = nullptr;
  bool has_one_length_ = false;
  bool is_repeated_ = false;
  const int* counts_ = nullptr;
  const int* displacements_ = nullptr;
  const MPI_Aint* offsets_ = nullptr;
  const MPI_Datatype* types_ = nullptr;
};

}  // namespace orrery::mpi::coll
