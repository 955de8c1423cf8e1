#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace orrery::core {

/// When something began to wait, to about a millisecond. Every request and envelope has one, so
/// it is small, and taking it is one shift. Ages wrap round after 52 days.
class Stamp {
 public:
  Stamp() = default;
  explicit Stamp(Instant now)
      : units_(static_cast<std::uint32_t>(now.time_since_epoch().count() >> unit_bits)) {}

  explicit Stamp(std::uint32_t units) : units_(units) {}

  [[nodiscard]] std::uint32_t units() const { return units_; }
  [[nodiscard]] std::uint64_t milliseconds_before(Instant now) const {
    const std::uint32_t units = Stamp(now).units_ - units_;
    return Duration{std::int64_t{units} << unit_bits} / 1ms;
  }

 private:
  static constexpr int unit_bits = 20;

  std::uint32_t units_ = 0;
};

}  // namespace orrery::core
