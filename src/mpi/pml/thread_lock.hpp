// A lock that costs nothing in a program that has asked MPI for no thread support.
#pragma once

#include <mutex>

#include "base/bytes.hpp"
#include "base/spin_lock.hpp"
#include "mpi/open_mpi.hpp"

namespace orrery::mpi::pml {

/// It must be made after MPI_Init has settled the level of thread support.
class ThreadLock {
 public:
  bool try_lock() {
    if (!is_needed_ || lock_.try_lock()) return true;
    if (!was_contended()) was_contended_.store(true, std::memory_order_relaxed);
    return false;
  }
  void lock() {
    if (!try_lock()) lock_.lock();
  }
  void unlock() { lock_.unlock(); }

  /// Whether two threads have ever wanted it at once.
  [[nodiscard]] bool was_contended() const {
    return was_contended_.load(std::memory_order_relaxed);
  }

 private:
  const bool is_needed_ = opal_using_threads();
  std::atomic<bool> was_contended_ = false;
  alignas(cache_line_bytes) SpinLock lock_;
};

}  // namespace orrery::mpi::pml
