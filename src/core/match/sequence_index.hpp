// Finds a waiting envelope by its sender and sequence number, which is how a notice names it.
#pragma once

#include <optional>

#include "core/match/keyed_lists.hpp"
#include "core/match/pattern.hpp"

namespace orrery::core {

/// It holds only envelopes that lack their payloads, and takes in those that were there before it
/// only as searches pass them. Those start at both ends, so recalls in either order stay short.
class SequenceIndex {
 public:
  using Envelopes = ChunkedArray<Envelope, 64>;

  explicit SequenceIndex(const Envelopes& envelopes)
      : unseen_end_(static_cast<PoolIndex>(envelopes.size())) {}

  void add(const Envelopes& envelopes, PoolIndex index);
  /// Must come before the envelope is taken, or its sequence number changes.
  void remove(const Envelopes& envelopes, PoolIndex index);
  /// `no_index` unless that envelope is there, and lacks its payload.
  PoolIndex find(const Envelopes& envelopes, wire::PeerId source, wire::SequenceNumber sequence);

 private:
  [[nodiscard]] bool holds(PoolIndex index) const { return index < held_.size() && held_[index]; }

  KeyedLists lists_{66};
  reserve::Vector<bool> held_;
  PoolIndex unseen_begin_ = 0;
  PoolIndex unseen_end_;
};

}  // namespace orrery::core
