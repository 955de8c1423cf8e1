// Gives all the slots of a generation the same word on whether a save is wanted.
#pragma once

#include "orrery/orrery.hpp"

namespace orrery::team {

class SavePoll {
 public:
  /// Whether every slot wanted one at its previous call. So none waits for another's present call.
  Result<bool> ask(const Group& slots, bool wants) {
    if (round_) {
      if (const auto done = round_->wait(); !done) return tl::unexpected(done.error());
    }
    const bool all_wanted = all_want_ != 0;
    wants_ = wants ? 1 : 0;
    round_ = slots.start_allreduce(std::span(&wants_, 1), std::span(&all_want_, 1),
                                   operator_for<std::uint32_t>(Reduction::bitwise_and));
    return all_wanted;
  }

 private:
  std::uint32_t wants_ = 0;
  std::uint32_t all_want_ = 0;
  std::optional<Request> round_;  ///< After its buffers, so that it is dropped first.
};

}  // namespace orrery::team
