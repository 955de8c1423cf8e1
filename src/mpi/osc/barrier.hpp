// The barrier of a fence. It is the window's own, since one of Open MPI's would wait for ever for
// a member that has been lost.
//
// In round k a member tells the one 2^k places on, and hears from the one 2^k places back. A member
// that can't go on says so to all that would hear from it, and they pass that on.
#pragma once

#include <array>

#include "mpi/osc/roster.hpp"

namespace orrery::mpi::osc {

class Barrier {
 public:
  explicit Barrier(Roster& roster) : roster_(roster) {}

  void enter();
  void take_arrival(int round);
  /// This and every later barrier that has not been passed fails.
  void break_down();
  /// The same, but nobody is told.
  void close() { broken_ = true; }

  [[nodiscard]] bool is_passed() const { return !has_round(round_); }
  /// Only until it is passed.
  [[nodiscard]] int awaited_member() const {
    return (roster_.own_rank() + roster_.size() - (1 << round_)) % roster_.size();
  }
  [[nodiscard]] bool is_broken() const { return broken_; }

 private:
  static constexpr int most_rounds = 31;

  [[nodiscard]] bool has_round(int round) const {
    return round < most_rounds && (1 << round) < roster_.size();
  }
  void tell(int round, Kind kind);
  void proceed();

  Roster& roster_;
  std::array<int, most_rounds> arrivals_{};  ///< Those that have not been used yet.
  int round_ = most_rounds;
  bool broken_ = false;
};

}  // namespace orrery::mpi::osc
