// A one-sided call, and how it is cut into records or made in place.
#pragma once

#include <optional>

#include "mpi/osc/origin.hpp"
#include "mpi/osc/update.hpp"

namespace orrery::mpi::osc {

struct Buffer {
  const void* base = nullptr;
  int count = 0;
  MPI_Datatype type = MPI_BYTE;

  [[nodiscard]] std::size_t length() const { return count * type->super.size; }
};

struct Place {
  int rank;
  std::ptrdiff_t displacement;
  int count;
  MPI_Datatype type;
};

/// Every one-sided call is a case of this. A put replaces, and a get has MPI_NO_OP.
struct Access {
  Place target;
  MPI_Op op = MPI_NO_OP;
  Buffer operand;
  std::optional<Buffer> result;
  std::optional<Buffer> expected;  ///< For a compare-and-swap.
  bool is_atomic = true;           ///< All are but puts and gets.
  WindowRequest* request = nullptr;

  /// What its records have in common. Nothing if the operator isn't defined on the elements.
  [[nodiscard]] std::optional<Record> form() const;
  /// Whether it is an atomic on one element, which has the same predefined type in each buffer.
  [[nodiscard]] bool has_one_element() const;
};

/// An access on its way out. No record ends inside an element, so each element changes atomically.
class Transfer {
 public:
  /// Fails with MPI's error code. It needs no lock. The access must outlast the transfer.
  static tl::expected<Transfer, int> plan(const Access& access, const Member& target, bool dynamic);

  /// Whether loads and stores can make it, in a part that is mapped at `base`.
  [[nodiscard]] bool can_be_in_place(const char* base) const;
  /// Returns false if the gate has barred it. What is left of an accumulate can then be issued, and
  /// so can all of a put.
  [[nodiscard]] bool make_in_place(char* base, const AccumulateLock& lock);
  /// Makes a contiguous put or get as one of Orrery's writes or reads, where that is the quicker
  /// way. Returns whether it has.
  bool try_directly(Origin& origin) const;
  /// There is always a first record. Returns whether there is another.
  bool issue_next(Origin& origin, bool through_ring);
  [[nodiscard]] bool has_begun() const { return has_begun_; }
  /// For one that fetches in an epoch of MPI_Win_start.
  void mark_as_exposed() {
    form_.detail =
        static_cast<int>(access_.is_atomic ? Reading::exposed_atomic : Reading::exposed_get);
  }

 private:
  explicit Transfer(const Access& access) : access_(access) {}

  /// Leaves out so many bytes of an accumulate that can be in place.
  void skip(std::size_t length);

  const Access& access_;
  Record form_;
  Cursor target_;
  Cursor operand_;
  Cursor result_;
  std::size_t length_left_ = 0;
  std::size_t operand_left_ = 0;
  bool has_begun_ = false;  ///< Whether it has issued a record.
};

}  // namespace orrery::mpi::osc
