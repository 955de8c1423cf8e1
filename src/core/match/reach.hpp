#pragma once

#include <array>
#include <cstdint>

namespace orrery::core {

/// A match in a deep queue misses the cache three times over, as each of these says where the next
/// is. A prefetch of one finds its way through those before it, so they should have come by then.
enum class Reach : std::uint8_t {
  place,       ///< In the table of keys.
  entry,       ///< The receive or envelope, and its links.
  dependants,  ///< Whatever else changes when it is taken.
};

inline constexpr std::array reaches{Reach::place, Reach::entry, Reach::dependants};

}  // namespace orrery::core
