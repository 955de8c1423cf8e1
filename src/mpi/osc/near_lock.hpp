// How a neighbour takes the lock on a part with loads and stores, while the owner's queue allows.
//
// It is Lamport's bakery. Each place has a claim, which is empty, in force, or waiting with a
// ticket. One that meets no other is in force at once. This is only for short waits: a request that
// takes longer joins the owner's `WindowLock`, which has the rules for deadlocks and losses. The
// owner bars the claims that would conflict with that queue before it looks at those in force, and
// a neighbour puts its claim in force before it looks at the bar. So one of them sees the other.
#pragma once

#include "mpi/osc/header.hpp"
#include "mpi/osc/window_lock.hpp"

namespace orrery::mpi::osc {

class NearLock {
 public:
  NearLock(Header& header, int place) : header_(header), place_(place) {}

  // These are for the neighbour at that place.

  /// Returns whether it has the lock. If not, it waits until `has_turn`, or else `release`.
  bool request(Mode mode);
  /// Returns whether it has the lock now.
  bool has_turn(Mode mode);
  [[nodiscard]] bool is_barred(Mode mode) const;
  /// Also withdraws a request. Returns whether the owner's queue may be waiting for that.
  bool release(Mode mode);

  // These are for the owner.

  /// Bars the claims that conflict with that use.
  static void bar(Header& header, Use use);
  /// What that neighbour's claim holds.
  [[nodiscard]] Use use() const;
  void clear() { claim() = 0; }

 private:
  [[nodiscard]] Header::Claim& claim() const { return header_.claims()[place_]; }
  /// Whether a claim that conflicts with that one is in force, or has an earlier ticket. With no
  /// ticket, any counts.
  [[nodiscard]] bool is_behind(std::uint32_t own) const;

  Header& header_;
  int place_;
};

}  // namespace orrery::mpi::osc
