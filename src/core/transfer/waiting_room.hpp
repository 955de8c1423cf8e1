// Small accesses that the Rota has put off, and that wait at their target for their turn.
//
// On a long link, a refusal costs a round trip, however short the holdup is. An access that waits
// here has done nothing and holds nothing, so it can still be refused at any time.
#pragma once

#include <deque>
#include <map>
#include <tuple>
#include <vector>

#include "core/batch_limit.hpp"
#include "wire/frames.hpp"

namespace orrery::core {

class WaitingRoom {
 public:
  /// Past either limit, an access is refused. The bytes that reads ask for count too, as their
  /// answers are no longer within their origin's window.
  static constexpr std::size_t line_limit = 64;
  static constexpr std::uint64_t line_bytes = 64 * kibibyte;

  /// An access may take effect only while all this is as it was when the access came.
  struct Standing {
    std::uint32_t connection = 0;
    Incarnation origin;
    wire::Life origins_life;
    std::uint32_t targets_news = 0;  ///< The serial of the last event about any peer.
    friend bool operator==(const Standing&, const Standing&) = default;
  };
  struct Waiter {
    wire::AccessFrame frame;
    wire::SequenceNumber sequence;
    Standing standing;
    std::vector<std::byte> payload;
  };

  /// False if there is no room.
  bool add(wire::MachineId machine, Waiter waiter) {
    const Ends ends{machine, waiter.frame.source, waiter.frame.target};
    if (lines_.size() >= line_limit && !lines_.contains(ends)) return false;
    Line& line = lines_[ends];
    // Its own length doesn't count, or shorter ones could keep it out for ever.
    if (line.bytes >= line_bytes) return false;
    line.bytes += cost_of(waiter);
    line.waiters.push_back(std::move(waiter));
    return true;
  }

  /// Offers each origin's accesses to a target in order, until `take` leaves one to wait on.
  template <typename Take>
  void offer(BatchLimit& batch_limit, Take take) {
    for (auto next = lines_.begin(); next != lines_.end() && !batch_limit.is_over();) {
      auto& [ends, line] = *next;
      while (!line.waiters.empty() && take(std::get<0>(ends), line.waiters.front())) {
        line.bytes -= cost_of(line.waiters.front());
        line.waiters.pop_front();
        if (!batch_limit.admits()) break;
      }
      next = line.waiters.empty() ? lines_.erase(next) : std::next(next);
    }
  }

  void drop(wire::MachineId machine) {
    std::erase_if(lines_, [&](const auto& entry) { return std::get<0>(entry.first) == machine; });
  }

 private:
  /// The origin's machine and slot, and the target's slot.
  using Ends = std::tuple<wire::MachineId, wire::Slot, wire::Slot>;
  struct Line {
    std::deque<Waiter> waiters;
    std::uint64_t bytes = 0;
  };

  static std::uint64_t cost_of(const Waiter& waiter) {
    return sizeof(waiter.frame) + waiter.frame.length;
  }

  std::map<Ends, Line> lines_;
};

}  // namespace orrery::core
