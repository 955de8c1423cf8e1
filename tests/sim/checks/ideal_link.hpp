// One link in the ideal schedule of the contract's fifth promise. The transfers that are under way
// on it share its rate equally. It knows only when each started, so being slow earns no allowance.
#pragma once

#include <cstdint>
#include <vector>

#include "base/time.hpp"

namespace orrery::sim {

class IdealLink {
 public:
  explicit IdealLink(std::uint64_t bytes_per_microsecond)
      : bytes_per_microsecond_(static_cast<double>(bytes_per_microsecond)) {}

  /// Transfers must be added in the order of their starts. Returns the transfer's index.
  std::size_t add(Instant start, std::uint64_t length);
  /// Works out when each transfer ends. Call it once, after the last `add`.
  void schedule();
  /// The contract's stand-in without the latency: each overlapping transfer, this one included,
  /// counts with the shorter of the two lengths, and with 1 us.
  [[nodiscard]] Duration wire_time(std::size_t index) const;

 private:
  struct Flow {
    Instant start;
    std::uint64_t length;
    Instant end;
  };

  [[nodiscard]] Duration time_for(double bytes) const;

  double bytes_per_microsecond_;
  std::vector<Flow> flows_;
};

}  // namespace orrery::sim
