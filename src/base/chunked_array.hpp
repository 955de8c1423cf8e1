// An array that grows a chunk at a time.
#pragma once

#include <array>

#include "base/reserve.hpp"

namespace orrery {

/// Its values never move. Unlike a vector's, its growth never holds two copies at once, and leaves
/// no holes in the heap, so a long one takes hardly more memory than its values.
template <typename Value, std::size_t chunk_size = 128>
class ChunkedArray {
 public:
  /// To at least `count` values, of which the new ones are value-initialised.
  void grow_to(std::size_t count) {
    while (size() < count) chunks_.push_back(reserve::make_unique<Chunk>());
  }

  Value& operator[](std::size_t index) {
    return (*chunks_[index / chunk_size])[index % chunk_size];
  }
  const Value& operator[](std::size_t index) const {
    return (*chunks_[index / chunk_size])[index % chunk_size];
  }

  [[nodiscard]] std::size_t size() const { return chunks_.size() * chunk_size; }

 private:
  using Chunk = std::array<Value, chunk_size>;

  reserve::Vector<reserve::Unique<Chunk>> chunks_;
};

}  // namespace orrery
