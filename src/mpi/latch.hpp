#pragma once

#include <sched.h>

#include <atomic>

namespace orrery::mpi {

/// A lock that its holder may try again, as a progress function does when it is entered from a call
/// that holds the lock already.
class Latch {
 public:
  bool try_lock() { return !taken_.exchange(true, std::memory_order_acquire); }
  void lock() {
    while (!try_lock()) ::sched_yield();
  }
  void unlock() { taken_.store(false, std::memory_order_release); }

 private:
  std::atomic<bool> taken_ = false;
};

}  // namespace orrery::mpi
