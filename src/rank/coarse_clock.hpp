#pragma once

#include <atomic>

#include "base/time.hpp"

namespace orrery::rank {

/// The time as the library's own threads last saw it, which costs a single load to read. They
/// refresh it whenever they wake anyway, so it is at most about an eighth of a second behind.
class CoarseClock {
 public:
  [[nodiscard]] Instant now() const { return now_.load(std::memory_order_relaxed); }

  /// Any thread may call this, and the time never goes back.
  void refresh() {
    const Instant later = Clock::now();
    Instant known = now();
    while (known < later && !now_.compare_exchange_weak(known, later)) continue;
  }

 private:
  std::atomic<Instant> now_ = Clock::now();
};

}  // namespace orrery::rank
