// How often a run has taken each of the rarer paths, so that a search can show what it has covered.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace orrery::sim {

enum class Path : std::uint8_t {
  ring_message,
  full_ring,
  grown_ring,
  unmapped_ring,
  unreadable_sender,
  seal_with_records,
  offer_copied,
  offer_failed,
  withdrawal_during_copy,
  provisional_taken,
  provisional_held,
  want,
  doorbell,
};

class PathCounts {
 public:
  /// In the order of `Path`.
  static constexpr auto names = std::to_array<std::string_view>({
      "ring messages",
      "full rings",
      "grown rings",
      "rings that could not be mapped",
      "senders that could not be read",
      "seals with records left",
      "offers copied",
      "offers failed",
      "offers withdrawn during the copy",
      "provisional envelopes taken",
      "provisional envelopes held",
      "wants sent to held machines",
      "doorbells between ranks",
  });

  void count(Path path) { ++counts_[static_cast<std::size_t>(path)]; }
  [[nodiscard]] std::uint64_t operator[](std::size_t index) const { return counts_[index]; }

  PathCounts& operator+=(const PathCounts& other) {
    for (std::size_t index = 0; index < names.size(); ++index) counts_[index] += other[index];
    return *this;
  }

 private:
  std::array<std::uint64_t, names.size()> counts_{};
};

}  // namespace orrery::sim
