// The collective calls on one communicator that Open MPI has refused for their arguments.
//
// If every member skips the same call, they are still in step, and the communicator goes on. If
// only some do, the rest would wait for them, or take their next call for this one. So a member
// that skips a call tells the others, and begins no further one until they have all done the same.
//
// A call's place is counted from the last landmark, which is a barrier or an allreduce. So a
// call that goes uncounted at a member with nothing to do in it does no lasting harm.
#pragma once

#include <cstdint>
#include <map>

#include "orrery/types.hpp"

namespace orrery::mpi::pml {

struct Skip {
  std::uint64_t communicator;
  std::uint64_t ordinal;  ///< Among its member's skips there, from 1.
  std::uint64_t entered;  ///< That member's landmarks so far, above its calls since the last.
};

class SkippedCalls {
 public:
  void note_entry(bool is_landmark) {
    entered_ = place_before(is_landmark) + 1;
    ++entries_;
  }
  /// How many this member has entered or skipped.
  [[nodiscard]] std::uint64_t calls() const { return entries_ + skipped_; }
  /// This member's next skip, which must be noted like any other.
  Skip make_own(std::uint64_t communicator, bool is_landmark) {
    return {communicator, ++skipped_, place_before(is_landmark)};
  }
  void note(const Skip& skip, Rank member, std::size_t members) {
    Round& round = rounds_.try_emplace(skip.ordinal, Round{member, skip.entered}).first->second;
    if (skip.entered != round.entered)
      deserter_ = skip.entered < round.entered ? member : round.first;
    if (++round.heard == members) rounds_.erase(skip.ordinal);
  }

  /// Whether some member has yet to skip a call that this one has.
  [[nodiscard]] bool is_in_doubt() const {
    return !rounds_.empty() && rounds_.begin()->first <= skipped_;
  }
  /// A member that has skipped a call which another has entered, or else `no_rank`.
  [[nodiscard]] Rank deserter() const {
    const auto next = rounds_.upper_bound(skipped_);
    const bool has_passed = next != rounds_.end() && entered_ > next->second.entered;
    return has_passed ? next->second.first : deserter_;
  }

 private:
  struct Round {
    Rank first;
    std::uint64_t entered;
    std::size_t heard = 0;
  };

  [[nodiscard]] std::uint64_t place_before(bool landmark) const {
    return landmark ? entered_ | UINT32_MAX : entered_;
  }

  std::uint64_t entered_ = 0;
  std::uint64_t entries_ = 0;
  std::uint64_t skipped_ = 0;
  std::map<std::uint64_t, Round> rounds_;  ///< By ordinal, until all members have been heard.
  Rank deserter_ = no_rank;
};

}  // namespace orrery::mpi::pml
