// An accumulate on memory that several processes change at once.
//
// Each cell of a short one is worked out from a copy, and swapped in if it is still as it was. So
// an element that lies within a cell is atomic. A long one has the part to itself for a stretch at
// a time instead. Any other element is only ever changed by its owner, from records.
#pragma once

#include <algorithm>
#include <bit>

#include "mpi/osc/accumulate_lock.hpp"
#include "mpi/osc/record.hpp"

namespace orrery::mpi::osc {

/// Whether each element of such a record has no gap, and fits a cell if it is aligned.
inline bool suits_cells(const Record& form) {
  const std::uint8_t size = form.arithmetic.size;
  return std::has_single_bit(size) && size == form.arithmetic.extent && size <= sizeof(Cell);
}

/// Whether an address or a length is a multiple of the element, in a record that suits cells.
inline bool is_whole(const Record& form, std::uintptr_t number) {
  return (number & (form.arithmetic.size - 1U)) == 0;
}

inline bool has_whole_elements(const Record& form, const Pieces& pieces) {
  return std::ranges::all_of(pieces, [&](Piece piece) { return is_whole(form, piece.length); });
}

/// One run of whole and aligned elements.
struct Update {
  char* values;
  std::size_t length;
  const char* operand;   ///< Null if nothing is to change.
  const char* expected;  ///< For a compare-and-swap.
  char* result;          ///< Null if nothing is fetched.

  /// Returns the length that it has made, which is less than all if the gate has barred it. That
  /// never happens to the owner of the values.
  std::size_t make(const Record& form, AccumulateLock lock, bool is_owner) const;
};

}  // namespace orrery::mpi::osc
