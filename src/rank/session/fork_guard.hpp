#pragma once

#include <pthread.h>

#include <atomic>
#include <cstdint>

namespace orrery::rank {

/// Remembers the process that made it, so that a forked child can leave alone what is its parent's.
class ForkGuard {
 public:
  ForkGuard() {
    [[maybe_unused]] static const int watching =
        ::pthread_atfork(nullptr, nullptr, [] { ++forks; });
  }

  [[nodiscard]] bool inherited() const { return forks_ != forks.load(std::memory_order_relaxed); }

 private:
  /// How many forks lie between the first user of this class and this process.
  static inline std::atomic<std::uint32_t> forks = 0;

  std::uint32_t forks_ = forks.load(std::memory_order_relaxed);
};

}  // namespace orrery::rank
