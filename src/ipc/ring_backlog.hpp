// The records that wait for room in a ring, in their writer's own memory.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/reserve.hpp"
#include "ipc/ring.hpp"

namespace orrery::ipc {

/// They lie in blocks, so that a long backlog is never copied, and its memory goes as it shrinks.
class RingBacklog {
 public:
  [[nodiscard]] bool empty() const { return bytes_ == 0; }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

  /// The two parts make one record.
  void append(ByteView head, ByteView tail);
  /// Writes as many as fit, and publishes them. False if that was none.
  bool move_into(RingWriter& ring);
  /// Shows each record once, with the room that those before it will take in the ring. One for
  /// which `show` returns false is the first of the next call.
  void show_new(absl::FunctionRef<bool(ByteView record, std::uint64_t offset)> show);

 private:
  static constexpr std::size_t block_bytes = 64 * kibibyte;

  std::size_t bytes_ = 0;
  reserve::List<reserve::Vector<std::byte>> blocks_;  ///< Each record follows its length.
  std::size_t moved_bytes_ = 0;                       ///< Of the first block.
  std::size_t shown_bytes_ = 0;                       ///< In the blocks, after those.
  std::uint64_t shown_footprint_ = 0;
};

}  // namespace orrery::ipc
