// Where a datatype's bytes lie.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "mpi/open_mpi.hpp"

namespace orrery::mpi {

/// A contiguous run of a datatype's bytes, relative to its buffer.
struct Piece {
  std::ptrdiff_t at;
  std::size_t length;
};
using Pieces = absl::InlinedVector<Piece, 1>;

/// Pieces of one length, evenly spaced.
struct Row {
  Piece first;
  std::size_t count;
  std::ptrdiff_t stride;

  /// Nothing unless so many items are one, by Open MPI's description of their type.
  static std::optional<Row> of(std::size_t count, ompi_datatype_t* type);
  [[nodiscard]] std::ptrdiff_t offset_of(std::size_t index) const {
    return first.at + static_cast<std::ptrdiff_t>(index) * stride;
  }
};

/// Hands out the pieces of a buffer in the order of its type's map. It lists only a few at a time,
/// as the whole list can be many times as large as the data.
class Cursor {
 public:
  static constexpr std::size_t few_pieces = 2048;

  Cursor() = default;
  /// It covers the first `length` bytes of `count` items, and adds `shift` to each piece's place.
  Cursor(std::size_t count, ompi_datatype_t* type, std::size_t length, std::ptrdiff_t shift = 0);

  [[nodiscard]] bool has_few_pieces() const { return has_few_pieces_; }
  [[nodiscard]] bool is_over() const { return next_ == listed_.size(); }
  /// What is left of the present piece.
  [[nodiscard]] Piece front() const { return listed_[next_]; }
  /// Moves on by at most the length of that.
  void pass(std::size_t length) {
    Piece& piece = listed_[next_];
    piece = {piece.at + static_cast<std::ptrdiff_t>(length), piece.length - length};
    if (piece.length == 0 && ++next_ == listed_.size() && unlisted_ > 0) list_more();
  }
  Pieces take(std::size_t length);

  // These are for a cursor that hasn't moved.
  [[nodiscard]] bool has_one_piece() const { return listed_.size() == 1; }
  [[nodiscard]] Cursor copy() const;
  [[nodiscard]] bool all_of(const auto& holds) const {
    if (has_few_pieces_) return std::ranges::all_of(listed_, holds);
    for (Cursor rest = copy(); !rest.is_over(); rest.list_more()) {
      if (!std::ranges::all_of(rest.listed_, holds)) return false;
    }
    return true;
  }

 private:
  struct Release {
    void operator()(opal_convertor_t* walker) const;
  };

  void list(std::uintptr_t at, std::size_t length);
  void list_more();

  std::size_t count_ = 0;
  ompi_datatype_t* type_ = nullptr;
  std::size_t length_ = 0;
  std::ptrdiff_t shift_ = 0;
  bool has_few_pieces_ = true;
  Pieces listed_;
  std::size_t next_ = 0;
  std::size_t unlisted_ = 0;  ///< In bytes.
  // One of these has what is unlisted.
  Row row_{};
  std::unique_ptr<opal_convertor_t, Release> walker_;
};

/// The runs of `count` items, in the order of the type's map.
Pieces flatten(std::size_t count, ompi_datatype_t* type);

/// The base may be MPI_BOTTOM, which is null.
inline char* place(const void* base, std::ptrdiff_t at) {
  return reinterpret_cast<char*>(reinterpret_cast<std::uintptr_t>(base) + at);
}

/// Packs all the pieces.
void gather(char* to, const void* base, const Pieces& pieces);
/// Unpacks as many pieces as `length` bytes fill.
void scatter(const char* from, std::size_t length, void* base, const Pieces& pieces);

}  // namespace orrery::mpi
