#pragma once

#include <vector>

#include "faults/checker/fault_log.hpp"

namespace orrery::faults {

/// The times at which some ranks were not "live and connected", so that promise 5 didn't apply.
class Outages {
 public:
  /// The spans may overlap, and be in any order.
  explicit Outages(std::vector<Span> spans);

  /// When the first outage begins that isn't over by `time`. That may be before `time`, or `never`.
  [[nodiscard]] Time next_start(Time time) const;
  /// The longest part of `span` that has no outage.
  [[nodiscard]] Time longest_calm(Span span) const;

 private:
  std::vector<Span> spans_;
};

/// Packet loss, a pause or a cut lasts until 2 s after its end, and a machine that is gone counts
/// as cut off. A dead process is an outage only until its restart, and a reset is none.
std::vector<Span> outages_of(const std::vector<const Fault*>& faults, Time skew);

}  // namespace orrery::faults
