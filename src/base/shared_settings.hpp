// The settings that describe the path between machines or time it, and so must be equal at all that
// talk to each other. Every other setting governs one machine or one process, and may differ.
#pragma once

#include "base/settings.hpp"

namespace orrery {

/// Travels on the wire, so a value may be one that this version has no name for.
struct SharedSettings {
  std::uint8_t checksum = 0;
  NetworkName network = NetworkName::native;
  std::uint16_t error_deadline = TimeLimit::usual_seconds;

  static SharedSettings of(const Settings& settings) {
    return {.checksum = settings.checksum,
            .network = settings.network,
            .error_deadline = static_cast<std::uint16_t>(settings.error_deadline)};
  }
  friend bool operator==(const SharedSettings&, const SharedSettings&) = default;
};
static_assert(Plain<SharedSettings>);

/// Fails with the first setting that differs and both of its values. Each place is a phrase such
/// as "on machine 2".
Outcome<> require_equal(const SharedSettings& one, std::string_view place,
                        const SharedSettings& other, std::string_view other_place);

}  // namespace orrery
