#pragma once

#include <algorithm>
#include <vector>

namespace orrery::bench {

/// What the ranks observed in one trial. The lists go by transfer, in seconds on rank 0's clock.
struct Timings {
  explicit Timings(std::size_t transfers)
      : started(transfers), landed(transfers), unready_at(transfers), stalled(transfers) {}

  [[nodiscard]] double ended(std::size_t transfer) const {
    return std::max(landed[transfer], unready_at[transfer]);
  }

  std::vector<double> started;  ///< The later of the send and the receive.
  std::vector<double> landed;   ///< When the receiver saw the bytes in its buffer.
  /// When either end tested its request and found it unfinished. Zero if neither did.
  std::vector<double> unready_at;
  /// For how long the host stalled a core of either machine, between the start and the end.
  std::vector<double> stalled;
  /// The longest that any rank was kept from its core, and so from watching.
  double longest_blink = 0;
  /// False if any machine was refused real-time priority, so that stalls could not be measured.
  bool stalls_measured = true;
};

}  // namespace orrery::bench
