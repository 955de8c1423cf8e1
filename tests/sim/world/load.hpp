// Messages that count against a rank's budgets.
#pragma once

#include "wire/usage.hpp"

namespace orrery::sim {

struct Load {
  std::uint64_t envelopes = 0;
  std::uint64_t payload_bytes = 0;  ///< In whole cells.

  Load& operator+=(const Load& other) {
    envelopes += other.envelopes;
    payload_bytes += other.payload_bytes;
    return *this;
  }
};

}  // namespace orrery::sim
