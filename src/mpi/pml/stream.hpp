// A long message of a non-contiguous type, which goes in segments so that neither end needs a
// packed copy of the whole.
//
// An empty synchronous message, the header, is matched in its place. Its immediate has the length,
// and is the tag of the segments in the world's context for notices. Each end keeps a few segments
// in flight, and posts the next in an MPI call, which packs or unpacks it.
#pragma once

#include <deque>

#include "mpi/pml/payload.hpp"

namespace orrery::mpi::pml {

class Stream {
 public:
  /// Up to here a message is packed whole, and then needs no further call to advance.
  static constexpr std::size_t longest_packed_whole = 32 << 20;
  static constexpr std::size_t segment_length = 2 << 20;
  static constexpr std::size_t segments_in_flight = 4;
  /// Open MPI packs only whole elements, so a segment's last may reach past its end.
  static constexpr std::size_t slot_length = segment_length + 64;
  /// The copy that a sender needs.
  static constexpr std::size_t staging_length = segments_in_flight * slot_length;

  static bool suits(const Payload& payload);
  /// The immediate of the header.
  static std::uint64_t name_for(std::size_t length);
  static bool is_header(const Completion& message);
  /// That of any message, as MPI sees it.
  static std::size_t length_of(const Completion& message);

  struct Route {
    const Group& world;
    Rank peer;
    std::uint64_t name;
    std::uint64_t cookie;  ///< Announced whenever a segment ends.
    bool sending;
  };

  /// `bytes` is the payload's copy if it has one, and else its place.
  Stream(const Route& route, const Payload& payload, std::span<std::byte> bytes);

  /// Returns the outcome, once there is one. A receive that is too short ends with `truncated`.
  std::optional<Cause> advance();
  /// Whether the endpoint had no room for a request, so that no segment will end.
  [[nodiscard]] bool is_stalled() const { return in_flight_.empty(); }

 private:
  /// Returns why the endpoint has refused the request, if it has.
  Cause post_next();
  std::span<std::byte> pack(std::size_t segment);
  [[nodiscard]] std::span<std::byte> room_for(std::size_t segment) const;

  const Route route_;
  const std::span<std::byte> bytes_;
  const std::size_t length_;
  std::optional<Convertor> convertor_;  ///< Unless the bytes are received in place.
  std::size_t packed_ = 0;              ///< In segments, like the next.
  std::size_t ended_ = 0;
  std::span<std::byte> surplus_;  ///< What has been packed beyond the last segment.
  std::deque<Request> in_flight_;
};

}  // namespace orrery::mpi::pml
