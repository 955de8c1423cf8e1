// What all engines of an agent together use of the machine's budgets.
#pragma once

#include <atomic>
#include <cstdint>

namespace orrery::core {

class SharedCount : public std::atomic<std::uint64_t> {
 public:
  /// False, with nothing added, if the sum would pass the limit.
  bool try_add(std::uint64_t amount, std::uint64_t limit) {
    for (std::uint64_t seen = load(); amount <= limit - seen;) {
      if (compare_exchange_weak(seen, seen + amount)) return true;
    }
    return false;
  }
  void raise_to(std::uint64_t value) {
    for (std::uint64_t seen = load(); seen < value && !compare_exchange_weak(seen, value);)
      continue;
  }
};

struct Budgets {
  SharedCount reserved_bytes;  ///< For regions.
  SharedCount claimed_bytes;   ///< Of those.
  SharedCount pinned_bytes;    ///< Those, and the chunks in the caches.
  SharedCount pinned_peak_bytes;
  SharedCount envelopes;  ///< With the reserves, and in whole blocks for each engine.
  // The transfers that take turns at the machine's port.
  SharedCount incoming;
  SharedCount collected;
  SharedCount outgoing;
};

}  // namespace orrery::core
