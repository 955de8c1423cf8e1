// Holds back the answers to collectors, who know nothing of each other, so that their payloads
// together make no long queue at this machine's port.
#pragma once

#include <deque>
#include <vector>

#include "core/membership/machine.hpp"

namespace orrery::core {

class CollectionWindow {
 public:
  struct Fetch {
    Machine* machine;
    wire::FetchFrame frame;
  };

  /// False if so many wait that the peer has broken the protocol.
  bool offer(const Fetch& fetch) {
    waiting_.push_back(fetch);
    return waiting_.size() <= waiting_limit;
  }

  /// Calls `answer` for those that there is room for, in order.
  template <typename Answer>
  void flush(Instant now, Answer answer) {
    if (waiting_.empty()) return;
    std::erase_if(under_way_, [&](const Payload& payload) {
      return payload.machine->link.stream.acknowledged() >= payload.position ||
             now - payload.left_at > presumed_stuck;
    });
    std::uint64_t bytes = 0;
    for (const Payload& payload : under_way_) bytes += payload.length;
    for (; !waiting_.empty() && bytes < window_bytes; waiting_.pop_front()) {
      const auto [machine, frame] = waiting_.front();
      answer(*machine, frame);
      const std::uint64_t length = std::max<std::uint64_t>(frame.length, least_counted);
      under_way_.push_back({machine, machine->link.stream.end(), length, now});
      bytes += length;
    }
  }

  void abort(const Machine& machine) {
    std::erase_if(waiting_, [&](const Fetch& fetch) { return fetch.machine == &machine; });
  }

 private:
  static constexpr std::size_t waiting_limit = std::size_t{1} << 22;
  static constexpr std::uint64_t window_bytes = mebibyte;
  /// This keeps the list of those under way short.
  static constexpr std::uint64_t least_counted = kibibyte;
  /// So that a silent machine holds the others up only briefly.
  static constexpr Duration presumed_stuck = 40ms;

  struct Payload {
    const Machine* machine;
    std::uint64_t position;  ///< In its stream.
    std::uint64_t length;
    Instant left_at;
  };

  std::deque<Fetch> waiting_;
  std::vector<Payload> under_way_;
};

}  // namespace orrery::core
