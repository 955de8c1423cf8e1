#pragma once

#include <mutex>

#include "base/time.hpp"

namespace orrery::net {

/// A mutex for short sections that many cores enter. It spins before it sleeps, because waking a
/// sleeper costs the holder a hundred times as much as such a section.
class AdaptiveMutex {
 public:
  void lock() {
    if (mutex_.try_lock()) return;
    for (const Instant end = Clock::now() + spin_time; Clock::now() < end;) {
      for (int pause = 0; pause < pauses_per_try; ++pause) spin_pause();
      if (mutex_.try_lock()) return;
    }
    mutex_.lock();
  }
  void unlock() { mutex_.unlock(); }

 private:
  static constexpr Duration spin_time = 20us;
  static constexpr int pauses_per_try = 8;

  std::mutex mutex_;
};

}  // namespace orrery::net
