// Copies of small payloads, in memory that the agent has mapped.
//
// A payload normally travels in the command ring. When the agent is behind, that would fill the
// ring, and the agent would otherwise need a system call to fetch each payload from the rank.
#pragma once

#include <algorithm>
#include <array>

#include "base/bytes.hpp"

namespace orrery::rank {

/// Copies are laid one after another in a chunk, which is reused when all of them have been given
/// back. The lowest free chunk is always next, so no more memory is touched than a burst needs.
class BounceBuffers {
 public:
  static constexpr std::size_t chunk_bytes = 128 * kibibyte;
  static constexpr std::size_t chunk_limit = 32;
  static constexpr std::size_t total_bytes = chunk_limit * chunk_bytes;

  /// `memory` is `total_bytes` long, or empty if there is none to be had.
  explicit BounceBuffers(ByteSpan memory) : memory_(memory) {}

  [[nodiscard]] ByteSpan memory() const { return memory_; }

  /// Returns the copy, or an empty span if all chunks are in use. The agent then fetches the
  /// payload.
  ByteSpan copy(ByteView payload) {
    if (memory_.empty() || (used_bytes_ + payload.size() > chunk_bytes && !open_chunk())) return {};
    const ByteSpan place{&memory_[chunk_ * chunk_bytes + used_bytes_], payload.size()};
    used_bytes_ += round_up(payload.size(), alignof(std::max_align_t));
    ++copies_[chunk_];
    copy_bytes(place.data(), payload);
    return place;
  }

  void give_back(ByteView copy) { --copies_[(copy.data() - memory_.data()) / chunk_bytes]; }

 private:
  bool open_chunk() {
    const auto* const free = std::ranges::find(copies_, 0U);
    if (free == copies_.end()) return false;
    chunk_ = free - copies_.begin();
    used_bytes_ = 0;
    return true;
  }

  ByteSpan memory_;
  std::array<std::uint32_t, chunk_limit> copies_{};  ///< How many each chunk holds.
  std::size_t chunk_ = 0;
  std::size_t used_bytes_ = 0;
};

}  // namespace orrery::rank
