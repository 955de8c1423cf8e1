// The checked record, which carries control streams, launchers' messages and agents' replies.
#pragma once

#include "base/checksum.hpp"
#include "wire/frames.hpp"

namespace orrery::wire {

/// Followed by `length` bytes of content.
struct RecordHeader {
  std::uint32_t length = 0;
  /// Of the length. A damaged one would otherwise leave the reader waiting for bytes.
  std::uint32_t complement = 0;
  std::uint64_t sum = 0;

  /// Where a stream numbers its records, none can be lost or repeated unnoticed.
  static RecordHeader of(ByteView content, std::uint64_t number = 0) {
    const auto length = static_cast<std::uint32_t>(content.size());
    return {length, ~length, checksum(content, number)};
  }
  [[nodiscard]] bool has_sound_length() const { return complement == ~length; }
  [[nodiscard]] bool matches(ByteView content, std::uint64_t number = 0) const {
    return sum == checksum(content, number);
  }
};

/// A slice's pieces follow each other on one lane, until they add up to its length.
struct SlicePiece {
  SliceId slice;
  std::uint32_t slice_length = 0;
  std::uint16_t registered = 0;  ///< Whether the source is.
  SourceState source{};          ///< Unless it is intact, the slice ends here.
};

inline constexpr std::uint32_t piece_limit = 256 * kibibyte;
inline constexpr std::uint32_t record_limit = sizeof(SlicePiece) + piece_limit;

}  // namespace orrery::wire
