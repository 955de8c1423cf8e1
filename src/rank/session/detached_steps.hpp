// The last messages of collectives that have not waited for them, and what a leave must say of
// those.
#pragma once

#include <atomic>
#include <map>
#include <optional>

#include "rank/api/errors.hpp"
#include "rank/session/request_table.hpp"

namespace orrery::rank {

/// It is used under the session's lock, except for `have_ended`.
class DetachedSteps {
 public:
  void add(RequestState& step) {
    step.mark = failed_collectives_;
    ++unfinished_;
  }
  void note_finished() { --unfinished_; }
  [[nodiscard]] bool have_ended() const { return unfinished_ == 0; }

  /// A receiver that has ended, left or closed the context needs the step no more.
  void note_failure(const RequestState& step, wire::PeerId peer, Cause cause) {
    const bool is_needless =
        cause == Cause::peer_died || cause == Cause::peer_left || cause == Cause::group_broken;
    if (is_needless || step.mark != failed_collectives_) return;
    const Loss loss{cause, step.peer};
    if (!found_memory_for([&] { losses_.try_emplace(peer, loss); })) unlisted_ = loss;
  }
  /// The application has acknowledged that peer's return.
  void note_recovery(wire::PeerId peer) { losses_.erase(peer); }
  /// That tells the application that its earlier collectives may have failed elsewhere.
  void note_failed_collective() {
    ++failed_collectives_;
    losses_.clear();
    unlisted_.reset();
  }
  /// It fails for a loss of which the application has not heard in either of those ways.
  [[nodiscard]] Result<> outcome() const {
    const std::optional<Loss> loss = losses_.empty() ? unlisted_ : losses_.begin()->second;
    if (!loss) return {};
    return error(Operation::leave, loss->cause, "a collective's last message may not have arrived",
                 loss->member);
  }

 private:
  struct Loss {
    Cause cause{};
    Rank member;
  };

  std::atomic<std::size_t> unfinished_ = 0;
  std::uint64_t failed_collectives_ = 0;
  std::map<wire::PeerId, Loss> losses_;
  std::optional<Loss> unlisted_;  ///< For want of memory.
};

}  // namespace orrery::rank
