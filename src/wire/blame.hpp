// Whom a closed context blames, in terms that mean the same in every group and under every agent.
#pragma once

#include <optional>

#include "wire/identity.hpp"

namespace orrery::wire {

/// Every bit of both goes into every bit of the result.
constexpr std::uint64_t stir(std::uint64_t state, std::uint64_t word) {
  constexpr std::uint64_t odd_constant = 0x9e3779b97f4a7c15;
  state ^= word;
  for (int round = 0; round < 3; ++round) {
    state = (state + 1) * odd_constant;
    state ^= state >> 32;
  }
  return state;
}

/// 31 bits that stand for an endpoint, whatever its incarnation.
using Digest = Strong<struct DigestKind, std::uint32_t>;

/// `place` is the endpoint's in its own job.
constexpr Digest digest_of(std::uint64_t job, PeerId place) {
  return {static_cast<std::uint32_t>(stir(stir(0, job), place.packed()) >> 33)};
}

/// A loss has two ends, and a member that was cut off takes the other end for the lost one. So both
/// are passed on, and whoever hears of them judges by its own losses.
struct Blame {
  Digest culprit;
  Digest witness;  ///< Who has lost the culprit. A member that blames itself is both.

  /// What the errors of a closed context carry. Those of a group that is broken by itself carry
  /// just the culprit's rank, and the member at which it is broken is the witness.
  [[nodiscard]] constexpr std::uint64_t packed() const {
    return mark | std::uint64_t{culprit.value} << 32 | witness.value;
  }
  /// Nothing for a rank.
  static constexpr std::optional<Blame> unpack(std::uint64_t value) {
    if (value < mark) return std::nullopt;
    return Blame{{static_cast<std::uint32_t>((value - mark) >> 32)},
                 {static_cast<std::uint32_t>(value)}};
  }

  static constexpr std::uint64_t mark = std::uint64_t{1} << 63;
};

}  // namespace orrery::wire
