// The checked record, which carries control streams, launchers' messages and agents' replies.
#pragma once

#include "base/checksum.hpp"

namespace orrery::wire {

/// Followed by `length` bytes of content.
struct RecordHeader {
  std::uint32_t length = 0;
  /// Of the length. A damaged one would otherwise leave the reader waiting for bytes.
  std::uint32_t complement = 0;
  std::uint32_t sum = 0;

  /// Where a stream numbers its records, none can be lost or repeated unnoticed.
  static RecordHeader of(ByteView content, std::uint32_t number = 0) {
    const auto length = static_cast<std::uint32_t>(content.size());
    return {length, ~length, checksum(content, number)};
  }
  [[nodiscard]] bool has_sound_length() const { return complement == ~length; }
  [[nodiscard]] bool matches(ByteView content, std::uint32_t number = 0) const {
    return sum == checksum(content, number);
  }
};

/// The most content in a record of a control stream. No frame in it is used before all of it has
/// come.
inline constexpr std::uint32_t record_limit = 64 * kibibyte;

}  // namespace orrery::wire
