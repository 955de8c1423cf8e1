// What a bulk lane carries. Each slice is a SliceHeader, `length` bytes and a SliceTrailer.
#pragma once

#include "base/checksum.hpp"
#include "wire/frames.hpp"

namespace orrery::wire {

/// A structure with a checksum of its own, so that it can be checked before it is acted on.
template <Plain Content>
struct Sealed {
  Content content;
  std::uint64_t seal = 0;  ///< Wider than it needs to be, so that there is no padding.

  /// The seed is that of the connection.
  static Sealed of(const Content& content, std::uint32_t seed) {
    return {content, checksum(bytes_of(content), seed)};
  }
  [[nodiscard]] bool is_sound(std::uint32_t seed) const {
    return seal == checksum(bytes_of(content), seed);
  }
};

struct SliceHeader {
  SliceId slice;
  std::uint32_t length = 0;
  std::uint32_t registered = 0;  ///< Whether the source is.
  RemoteKey remote_key;          ///< As in the fetch.
};

/// Unless it is `intact`, a slice's bytes only keep the lane in step.
enum class SourceState : std::uint16_t { unreadable, intact, exiting };

struct SliceTrailer {
  SourceState source{};
  std::uint16_t unused = 0;
  /// Of the slice's bytes, starting from its number. It is 0 if the setting `checksum` is off.
  std::uint32_t sum = 0;
};

/// Under `--network verbs`, each end of a lane first says where its queue pair is.
struct CardAddress {
  std::array<std::uint8_t, 16> gid{};
  std::uint32_t queue_pair = 0;
  std::uint32_t first_packet = 0;
  std::uint16_t lid = 0;
  std::uint16_t mtu = 0;  ///< As verbs encodes it.
  std::uint32_t unused = 0;
};

/// In the place of the bytes, such a lane then says where the card can read each piece of them.
struct Offer {
  std::uint64_t address = 0;
  std::uint32_t key = 0;
  std::uint32_t length = 0;
};

}  // namespace orrery::wire
