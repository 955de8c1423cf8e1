// Chooses between records and transfers, which are reads and writes, for the accesses to one
// target.
//
// A target that is waiting in MPI answers a record sooner than the agents make a transfer. One that
// computes answers late, and loses time to its thread. The first record may only draw its
// attention. A second late answer is followed by transfers, and by more of them each time, before
// records are tried again.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.hpp"

namespace orrery::mpi::osc {

class AccessPolicy {
 public:
  /// Returns whether the next access is to be a transfer.
  bool take_transfer() {
    if (transfers_left_ > 0) --transfers_left_;
    return transfers_left_ > 0;
  }
  void note_record(Instant now, std::size_t length = 0) {
    due_at_ = due_at_.value_or(now + patience) + static_cast<int>(length) * patience_per_byte;
  }
  [[nodiscard]] bool awaits_answer() const { return due_at_.has_value(); }
  /// If the target `was_waiting`, the link or the host is to blame, and would delay a transfer too.
  void note_answer(Instant now, bool was_waiting) {
    const bool is_late = !was_waiting && now > due_at_.value_or(now);
    due_at_.reset();
    was_late_ = is_late && !was_late_;
    if (was_late_) return;
    transfers_left_ = run_ = is_late ? std::clamp(4 * run_, shortest_run, longest_run) : 0;
  }

 private:
  static constexpr auto patience = std::chrono::microseconds(200);
  static constexpr auto patience_per_byte = std::chrono::nanoseconds(1);
  static constexpr int shortest_run = 64;
  static constexpr int longest_run = 4096;

  std::optional<Instant> due_at_;
  bool was_late_ = false;
  int run_ = 0;
  int transfers_left_ = 0;
};

}  // namespace orrery::mpi::osc
