// The receives of one endpoint that wait for a message, in all its contexts.
#pragma once

#include "core/match/contexts.hpp"
#include "core/match/matcher_output.hpp"

namespace orrery::core {

/// Receives enter and leave their PostedQueues only through this, which finds them by their
/// requests, and tells the agent which machines they wait for.
class WaitingReceives {
 public:
  struct Position {
    [[nodiscard]] const PostedReceive& receive() const { return queues->posted[index]; }

    ContextQueues* queues = nullptr;  ///< Null for a request that is not waiting.
    PoolIndex index = no_index;
  };

  WaitingReceives(MatcherOutput& output, wire::MatcherStatus& status, Contexts& contexts)
      : output_(output), status_(status), contexts_(contexts) {}

  void push(ContextQueues& queues, const PostedReceive& receive) {
    positions_.grow_to(receive.request.value + 1);
    const PoolIndex index = queues.posted.push(receive);
    positions_[receive.request.value] = {&queues, index};
    ++size_;
    if (count_for(receive.pattern)++ == 0) publish(receive.pattern);
    contexts_.list(queues, queues.posted[index]);
  }
  /// The reference lasts until the next push.
  const PostedReceive& take(Position position) {
    const PostedReceive& receive = position.queues->posted.take(position.index);
    positions_[receive.request.value].queues = nullptr;
    --size_;
    if (--count_for(receive.pattern) == 0) publish(receive.pattern);
    return receive;
  }
  /// The error names the receive's source.
  void fail(Position position, Cause cause, std::uint64_t value = 0) {
    const PostedReceive receive = take(position);
    output_.fail(receive.request, cause, receive.pattern.source, value);
  }
  /// It takes no memory.
  void fail_all(Cause cause) {
    for (std::uint32_t request = 0; size_ > 0; ++request) {
      if (positions_[request].queues != nullptr) fail(positions_[request], cause);
    }
  }

  /// Whoever has looked in vain may look again, and must then hear of a cut like one who waits.
  void note_poll(const Pattern& pattern) {
    const std::uint64_t bits =
        pattern.any_source() ? UINT64_MAX : wire::MatcherStatus::bit_of(pattern.source.machine);
    if ((status_.polled_machines.load(std::memory_order_relaxed) & bits) != bits)
      status_.polled_machines.fetch_or(bits, std::memory_order_relaxed);
  }

  [[nodiscard]] Position find(wire::RequestId request) const {
    return request.value < positions_.size() ? positions_[request.value] : Position{};
  }
  /// The same, unless a later receive has the request by now.
  [[nodiscard]] Position find(wire::RequestId request, std::uint64_t order) const {
    const Position found = find(request);
    return found.queues != nullptr && found.receive().order == order ? found : Position{};
  }
  void prefetch(wire::RequestId request) const { prefetch_line(&positions_[request.value]); }
  [[nodiscard]] std::size_t size() const { return size_; }
  /// At least as many as have ever waited at once.
  [[nodiscard]] std::size_t most() const { return positions_.size(); }

  /// Numbers all receives in the order of their posts, from 1.
  std::uint64_t take_order() { return next_order_++; }
  [[nodiscard]] std::uint64_t next_order() const { return next_order_; }

 private:
  std::uint32_t& count_for(const Pattern& pattern) {
    return pattern.any_source() ? wildcards_
                                : named_[wire::MatcherStatus::class_of(pattern.source.machine)];
  }
  /// The pattern's count has just become 0, or ceased to be.
  void publish(const Pattern& pattern) {
    if (!pattern.any_source()) machines_ ^= wire::MatcherStatus::bit_of(pattern.source.machine);
    status_.awaited_machines.store(wildcards_ > 0 ? UINT64_MAX : machines_,
                                   std::memory_order_relaxed);
  }

  MatcherOutput& output_;
  wire::MatcherStatus& status_;
  Contexts& contexts_;
  ChunkedArray<Position> positions_;  ///< By request.
  std::size_t size_ = 0;
  std::uint64_t next_order_ = 1;
  std::uint64_t machines_ = 0;
  std::uint32_t wildcards_ = 0;
  std::array<std::uint32_t, wire::MatcherStatus::machine_classes> named_{};
};

}  // namespace orrery::core
