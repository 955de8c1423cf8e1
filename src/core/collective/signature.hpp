// What every message of a collective says of the call that it belongs to.
#pragma once

#include "core/collective/call.hpp"
#include "wire/contexts.hpp"

namespace orrery::collective {

/// Between two members, the messages of one stream are matched in order. That alone tells one
/// collective from the next. A count would differ between members that have made the same group a
/// different number of times.
enum class Stream : std::uint8_t {
  /// Each collective sends one message of this stream each way along every edge of the spanning
  /// tree. So members that disagree meet there, whatever else their schedules hold.
  agreement,
  data,
  lengths,   ///< Of the parcels of a sparse exchange.
  receipts,  ///< For messages that have gone through shared memory.
};

/// A tag is the group's fingerprint, the kind and the stream. Receives ignore the kind, which is
/// there for `orrery status`.
inline constexpr int stream_bits = 2;
inline constexpr std::uint64_t kind_mask = (1U << wire::round_bits) - (1U << stream_bits);

constexpr Tag tag_of(wire::Fingerprint group, Kind kind, Stream stream) {
  return {group.value << wire::round_bits | static_cast<std::uint64_t>(kind) << stream_bits |
          static_cast<std::uint64_t>(stream)};
}
constexpr wire::Fingerprint group_in(Tag tag) {
  return {tag.value >> wire::round_bits};
}
constexpr Kind kind_in(Tag tag) {
  return static_cast<Kind>((tag.value & kind_mask) >> stream_bits);
}

/// All on which the members must agree, in the 64 immediate bits of a message.
using Signature = Strong<struct SignatureKind, std::uint64_t>;

// From the top: the kind and form, the root, the operator, and a digest of the lengths.
inline constexpr int kind_shift = 59;
inline constexpr int root_shift = 40;
inline constexpr int operator_shift = 32;

Signature signature_of(const Call& call);

// A message may add these bits, which no call's own signature has.
inline constexpr std::uint64_t is_an_offer = 1;  ///< It only says where its bytes lie.
inline constexpr std::uint64_t asks_for_segment = 2;
/// In an allreduce: its sender has heard of a member whose `Call::modes` are not its own.
inline constexpr std::uint64_t modes_differ = std::uint64_t{1} << (root_shift + 8);

/// An allreduce has no root, and keeps the modes and `modes_differ` in its place.
constexpr std::uint64_t mode_bits_of(Signature signature) {
  const bool is_allreduce =
      static_cast<Kind>(signature.value >> (kind_shift + 1)) == Kind::allreduce;
  return is_allreduce ? 2 * modes_differ - (std::uint64_t{1} << root_shift) : 0;
}
constexpr Signature without_modes(Signature signature) {
  return {signature.value & ~mode_bits_of(signature)};
}
/// `modes_differ` if a member learns that from the other's signature, and else 0.
constexpr std::uint64_t news_of_modes(Signature own, Signature theirs) {
  return ((own.value ^ theirs.value) & mode_bits_of(own)) != 0 ? modes_differ : 0;
}

/// Whether two calls pass their messages the same way round.
bool have_same_kind_and_root(Signature one, Signature other);

/// Says in words how two signatures differ. If they don't, it must have been the lengths.
const char* disagreement(Signature one, Signature other);

}  // namespace orrery::collective
