// The networks that an agent can use, or pretend to be on. docs/profiles.md gives each figure's
// source.
#pragma once

#include <array>
#include <string_view>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace orrery {

/// What is added to the real network between two machines. Ranks of one machine are not affected.
struct NetworkProfile {
  std::string_view name;
  Duration latency{};         ///< One way.
  double gigabits_per_s = 0;  ///< Of a machine's one port, each way. Zero for no limit.
  Duration per_registration{};
  Duration per_registered_mebibyte{};

  [[nodiscard]] constexpr bool emulated() const { return gigabits_per_s > 0; }
  [[nodiscard]] constexpr double bytes_per_second() const { return gigabits_per_s * 1e9 / 8; }

  [[nodiscard]] constexpr Duration registration_time(std::uint64_t bytes) const {
    if (bytes == 0) return {};
    return per_registration + per_registered_mebibyte * static_cast<std::int64_t>(bytes) /
                                  static_cast<std::int64_t>(mebibyte);
  }
};

/// An index into `network_profiles`.
enum class NetworkName : std::uint8_t {
  native,
  infiniband_100,
  ethernet_25,
  ethernet_10,
  ethernet_1,
  long_haul,
  /// A real card moves large transfers with no copy. It is not the default since only Soft-RoCE has
  /// run it, so choose it once it has beaten TCP on your cluster. See journal/verbs.md.
  verbs,
};

inline constexpr std::array<NetworkProfile, 7> network_profiles{{
    {"native"},
    {"infiniband-100", 600ns, 100, 16us, 63us},
    {"ethernet-25", 1150ns, 25, 16us, 63us},
    {"ethernet-10", 25us, 10, 16us, 63us},
    {"ethernet-1", 25us, 1, 16us, 63us},
    {"long-haul", 5ms, 10, 16us, 63us},
    {"verbs"},
}};

constexpr const NetworkProfile& profile_of(NetworkName name) {
  return network_profiles.at(static_cast<std::size_t>(name));
}

}  // namespace orrery
