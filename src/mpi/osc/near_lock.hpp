// How a neighbour takes the lock on a part with loads and stores, while the owner's queue allows.
//
// It is Lamport's bakery. Each place has a claim, which is empty, in force, or waiting with a
// ticket. One that meets no other is in force at once. This is only for short waits: a request that
// takes longer joins the owner's `WindowLock`, which has the rules for deadlocks and losses. The
// owner bars the claims that would conflict with that queue before it looks at those in force, and
// a neighbour puts its claim in force before it looks at the bar. So one of them sees the other.
#pragma once

#include <algorithm>

#include "mpi/osc/header.hpp"
#include "mpi/osc/window_lock.hpp"

namespace orrery::mpi::osc {

class NearLock {
 public:
  NearLock(Header& header, int place) : header_(header), place_(place) {}

  // These are for the neighbour at that place.

  /// Returns whether it has the lock. If not, it waits until `has_turn`, or else `release`.
  bool request(Mode mode) {
    claim() = bit_of(mode);
    if (!is_behind(bit_of(mode)) && !is_barred(mode)) return true;
    claim() = header_.tickets.fetch_add(ticket_unit) | waits | bit_of(mode);
    return false;
  }

  /// Returns whether it has the lock now.
  bool has_turn(Mode mode) {
    if (is_barred(mode) || is_behind(claim().load(std::memory_order_relaxed))) return false;
    claim() = bit_of(mode);
    if (!is_barred(mode)) return true;
    // Others may have seen it in force, so it can't have its old ticket back.
    claim() = header_.tickets.fetch_add(ticket_unit) | waits | bit_of(mode);
    return false;
  }

  [[nodiscard]] bool is_barred(Mode mode) const {
    return (header_.barred_claims & bit_of(mode)) != 0;
  }

  /// Also withdraws a request. Returns whether the owner's queue may be waiting for that.
  bool release(Mode mode) {
    clear();
    return is_barred(mode);
  }

  // These are for the owner.

  /// Bars the claims that conflict with that use.
  static void bar(Header& header, Use use) {
    const std::uint32_t barred = use == Use::none     ? 0
                                 : use == Use::shared ? excludes
                                                      : excludes | shares;
    if (header.barred_claims != barred) header.barred_claims = barred;
  }

  /// What that neighbour's claim holds.
  [[nodiscard]] Use use() const {
    const std::uint32_t value = claim();
    return value == excludes ? Use::exclusive : value == shares ? Use::shared : Use::none;
  }

  void clear() { claim() = 0; }

 private:
  // A claim has one of the first two bits. If it has the third, a ticket lies above that.
  static constexpr std::uint32_t shares = 1;
  static constexpr std::uint32_t excludes = 2;
  static constexpr std::uint32_t waits = 4;
  static constexpr std::uint32_t ticket_unit = 8;

  static std::uint32_t bit_of(Mode mode) { return mode == Mode::exclusive ? excludes : shares; }

  /// Tickets wrap.
  static bool is_earlier(std::uint32_t claim, std::uint32_t other) {
    return static_cast<std::int32_t>(claim - other) < 0;
  }

  [[nodiscard]] Header::Claim& claim() const { return header_.claims()[place_]; }

  /// Whether a claim that conflicts with that one is in force, or has an earlier ticket. With no
  /// ticket, any counts.
  [[nodiscard]] bool is_behind(std::uint32_t own) const {
    return std::ranges::any_of(header_.claims(), [&](const Header::Claim& each) {
      const std::uint32_t other = each;
      if (other == 0 || &each == &claim() || ((own | other) & excludes) == 0) return false;
      return (own & other & waits) == 0 || is_earlier(other, own);
    });
  }

  Header& header_;
  int place_;
};

}  // namespace orrery::mpi::osc
