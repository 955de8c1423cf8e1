// Objects named by small indexes, at addresses that never move.
#pragma once

#include <cstdint>

#include "base/chunked_array.hpp"

namespace orrery {

using PoolIndex = std::uint32_t;
inline constexpr PoolIndex no_index = ~PoolIndex{0};

/// Grows by a chunk at a time, so it allocates only when more objects are in use than ever before.
/// Its users limit how many they add.
template <typename Value, std::size_t chunk_size = 64>
class Pool {
 public:
  PoolIndex add(const Value& value) {
    PoolIndex index = extent_;
    if (!vacant_.empty()) {
      index = vacant_.back();
      vacant_.pop_back();
    } else {
      objects_.grow_to(++extent_);
    }
    (*this)[index] = value;
    return index;
  }

  /// The object keeps its value until its index is given out again.
  void remove(PoolIndex index) {
    vacant_.push_back(index);
    if (empty()) {
      // Starting over keeps the next burst in address order.
      vacant_.clear();
      extent_ = 0;
    }
  }

  Value& operator[](PoolIndex index) { return objects_[index]; }
  const Value& operator[](PoolIndex index) const { return objects_[index]; }

  [[nodiscard]] std::size_t size() const { return extent_ - vacant_.size(); }
  [[nodiscard]] bool empty() const { return size() == 0; }
  /// Every index in use is below this.
  [[nodiscard]] PoolIndex extent() const { return extent_; }

 private:
  ChunkedArray<Value, chunk_size> objects_;
  reserve::Vector<PoolIndex> vacant_;
  PoolIndex extent_ = 0;
};

/// A first-in, first-out queue threaded through the `next` fields of a pool's objects.
class PoolQueue {
 public:
  [[nodiscard]] bool empty() const { return first_ == no_index; }
  [[nodiscard]] PoolIndex front() const { return first_; }
  [[nodiscard]] PoolIndex back() const { return empty() ? no_index : last_; }

  template <typename Objects>
  void push(Objects& pool, PoolIndex index) {
    pool[index].next = no_index;
    (empty() ? first_ : pool[last_].next) = index;
    last_ = index;
  }

  template <typename Objects>
  PoolIndex pop(Objects& pool) {
    const PoolIndex index = first_;
    first_ = pool[index].next;
    return index;
  }

  /// Moves all of `earlier` to the front.
  template <typename Objects>
  void prepend(Objects& pool, PoolQueue& earlier) {
    if (earlier.empty()) return;
    pool[earlier.last_].next = first_;
    if (empty()) last_ = earlier.last_;
    first_ = earlier.first_;
    earlier = {};
  }

 private:
  PoolIndex first_ = no_index;
  PoolIndex last_ = no_index;
};

}  // namespace orrery
