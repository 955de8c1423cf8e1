// The barrier of a fence. It is the window's own, since one of Open MPI's would wait for ever for
// a member that has been lost.
//
// In round k a member tells the one 2^k places on, and hears from the one 2^k places back. A member
// that can't go on says so to all that would hear from it, and they pass that on. It has done
// its part in the barriers that it has passed, so a slower member may still pass the last of those.
//
// A fence that is refused at only some members breaks the barrier, as their next one would take its
// place. So each arrival says how many the sender has been refused. The next member in the ring
// also hears of a refusal at once, and some such member is one that has entered the fence.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <optional>
#include <utility>

#include "mpi/osc/roster.hpp"

namespace orrery::mpi::osc {

class Barrier {
 public:
  explicit Barrier(Roster& roster) : roster_(roster) {}

  void enter();
  /// In place of `enter`.
  void refuse();
  void take_arrival(int round, std::uint16_t refusals);
  void take_refusal(std::uint32_t barriers, std::uint16_t refusals);
  /// This and every later barrier that has not been passed fails.
  void break_down(bool for_refusal = false);
  /// For a member that takes no part in any barrier but the `count` that it has passed.
  void take_end(std::uint32_t count, bool for_refusal = false);
  /// As `break_down`, but nobody is told.
  void close() { broken_ = true; }

  [[nodiscard]] bool is_passed() const { return !has_round(round_); }
  /// Only until it is passed.
  [[nodiscard]] int awaited_member() const {
    return (roster_.own_rank() + roster_.size() - (1 << round_)) % roster_.size();
  }
  [[nodiscard]] std::uint32_t count_passed() const { return passed_; }
  [[nodiscard]] bool is_broken() const { return broken_; }
  [[nodiscard]] bool is_broken_for_refusal() const { return is_for_refusal_; }

 private:
  static constexpr int most_rounds = 31;

  [[nodiscard]] bool has_round(int round) const {
    return round < most_rounds && (1 << round) < roster_.size();
  }
  void tell(int round, const Record& record);
  void arrive();
  void proceed();

  Roster& roster_;
  /// The refusals in those that have not been used yet.
  std::array<absl::InlinedVector<std::uint16_t, 2>, most_rounds> arrivals_;
  std::uint32_t entered_ = 0;
  std::uint16_t refusals_ = 0;
  /// The barriers and refusals of the member before this one, until those have been compared.
  std::optional<std::pair<std::uint32_t, std::uint16_t>> heard_;
  bool is_for_refusal_ = false;
  int round_ = most_rounds;
  std::uint32_t passed_ = 0;  ///< It wraps.
  bool is_last_ = false;
  bool broken_ = false;
};

}  // namespace orrery::mpi::osc
