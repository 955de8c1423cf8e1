// The contexts that a new communicator must not get for its collectives at this member.
//
// They are hashes, and a failure closes a context for all that share it, for good.
#pragma once

#include <deque>
#include <set>

#include "base/invariant.hpp"
#include "orrery/types.hpp"

namespace orrery::mpi::pml {

class CollectiveContexts {
 public:
  [[nodiscard]] bool is_taken(Context context) const { return taken_.contains(context); }
  void take(Context context) { taken_.insert(context); }
  void give_back(Context context, bool is_closed) {
    ORRERY_INVARIANT(is_taken(context));
    if (!is_closed) recent_.push_back(context);
    if (recent_.size() <= most_recent) return;
    taken_.extract(recent_.front());
    recent_.pop_front();
  }
  /// Another member may still have been in the last collective of one that has been freed here.
  void note_failure() { recent_.clear(); }

 private:
  /// It is less than the uses of a number after which its contexts come round.
  static constexpr std::size_t most_recent = 64;

  std::multiset<Context> taken_;
  std::deque<Context> recent_;  ///< These have been given back, but still count as taken.
};

}  // namespace orrery::mpi::pml
