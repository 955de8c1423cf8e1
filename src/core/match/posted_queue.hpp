// The receives of one context that no message has matched yet.
#pragma once

#include "core/match/keyed_lists.hpp"
#include "core/match/pattern.hpp"

namespace orrery::core {

enum class ReceiveMode : std::uint8_t { take, peek, claim };

struct PostedReceive {
  Pattern pattern;
  wire::Extent buffer;
  wire::RequestId request;
  ReceiveMode mode{};
  std::uint64_t order = 0;  ///< Greater for each that is pushed.
};

/// An arrival costs one hash lookup for each shape in use, whatever the number of receives.
///
/// Messages often come in the order of their receives, and then need no lookup at all. So a receive
/// is hashed only once a message has passed over it. Each hashed one is older than all the others.
class PostedQueue {
 public:
  /// It takes the memory for a short queue at once, whichever way the first messages then come.
  PostedQueue();

  PoolIndex push(const PostedReceive& receive);
  /// The oldest receive that accepts such a message, or `no_index`.
  [[nodiscard]] PoolIndex find(wire::PeerId source, Tag tag);
  PostedReceive take(PoolIndex index);

  /// The indexes of all receives, oldest first.
  [[nodiscard]] std::vector<PoolIndex> all() const;

  const PostedReceive& operator[](PoolIndex index) const { return receives_[index]; }
  [[nodiscard]] bool empty() const { return receives_.empty(); }
  /// No more receives than this accept anything from there.
  [[nodiscard]] std::size_t most_awaiting(wire::MachineId machine) const {
    return by_source_.back() + by_source_[machine.value % machine_classes];
  }

 private:
  static constexpr std::size_t machine_classes = 64;

  struct ShapeInUse {
    Shape shape;
    std::size_t receives = 0;
  };

  [[nodiscard]] PoolIndex find_hashed(wire::PeerId source, Tag tag) const;
  void hash(PoolIndex index);
  ShapeInUse& use_of(const Shape& shape);
  std::uint32_t& count_for(const Pattern& pattern);
  [[nodiscard]] bool is_alike(PoolIndex index, const Pattern& pattern) const;

  Pool<PostedReceive> receives_;
  IndexList unhashed_;
  std::uint64_t first_unhashed_order_ = 0;
  KeyedLists lists_;
  std::vector<ShapeInUse> shapes_;
  std::array<std::uint32_t, machine_classes + 1> by_source_{};  ///< Wildcards are last.
};

}  // namespace orrery::core
