// Which thread holds a lock, for the assertions of what that lock guards.
#pragma once

#include <atomic>
#include <thread>

namespace orrery {

/// At first it is the thread that creates it.
class LockHolder {
 public:
  /// Just after the lock has been taken.
  void note_taken() { thread_.store(std::this_thread::get_id(), std::memory_order_relaxed); }
  /// Just before it is given up.
  void note_release() { thread_.store({}, std::memory_order_relaxed); }

  [[nodiscard]] bool is_this_thread() const {
    return thread_.load(std::memory_order_relaxed) == std::this_thread::get_id();
  }

 private:
  std::atomic<std::thread::id> thread_ = std::this_thread::get_id();
};

}  // namespace orrery
