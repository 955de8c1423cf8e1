// Limits the rate of an agent's pings, however many machines it suspects.
//
// Pings that are over the limit wait in a queue, which holds each machine at most once. So all
// machines get their turns in order, and a dead one takes no more of them than a live one.
#pragma once

#include <deque>

#include "core/membership/machine.hpp"
#include "core/membership/token_bucket.hpp"

namespace orrery::core {

class PingLimiter {
 public:
  /// So many pings may go at once at the start, and optional ones also after a quiet time.
  static constexpr std::size_t burst = 1024;

  explicit PingLimiter(PingQueue name) : name_(name) {}

  /// True if the ping may go now. If not, the machine waits for `next`.
  bool admit(Machine& machine) {
    if (machine.queued_for_ping == name_) return false;
    const bool admitted = waiting_.empty() && tokens_.take();
    machine.queued_for_ping = admitted ? PingQueue::none : name_;
    if (!admitted) waiting_.push_back(&machine);
    return admitted;
  }

  void refill(std::size_t pings, std::size_t most_saved) { tokens_.refill(pings, most_saved); }

  /// The next machine whose ping may go, or null. Those that no longer need one are passed over.
  template <typename NeedsPing>
  Machine* next(NeedsPing needs_ping) {
    while (!waiting_.empty()) {
      Machine& machine = *waiting_.front();
      const bool is_here = machine.queued_for_ping == name_;
      const bool is_wanted = is_here && needs_ping(machine);
      if (is_wanted && !tokens_.take()) break;
      waiting_.pop_front();
      if (is_here) machine.queued_for_ping = PingQueue::none;
      if (is_wanted) return &machine;
    }
    return nullptr;
  }

  [[nodiscard]] bool has_backlog() const { return !waiting_.empty(); }

 private:
  PingQueue name_;
  TokenBucket tokens_{burst};
  std::deque<Machine*> waiting_;
};

}  // namespace orrery::core
