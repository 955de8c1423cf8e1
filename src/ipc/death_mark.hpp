// Words of shared memory that the kernel marks the moment that a process begins to die.
//
// The events on its descriptors come later, and wait their turn behind other input.
#pragma once

#include "ipc/fuse.hpp"

namespace orrery::ipc {

/// While this lasts, the fuses are marked if the calling thread ends, however it ends. That thread
/// must use no robust mutex meanwhile.
class DeathMark {
 public:
  explicit DeathMark(Fuses& fuses);
  DeathMark(const DeathMark&) = delete;
  DeathMark& operator=(const DeathMark&) = delete;
  ~DeathMark();

  [[nodiscard]] static bool is_on(const Fuses& fuses) {
    return (fuses.front().word.load(std::memory_order_relaxed) & FUTEX_OWNER_DIED) != 0;
  }
  /// The thread that has set them, by its id in its own namespace, or 0.
  [[nodiscard]] static pid_t thread_of(const Fuses& fuses) {
    return static_cast<pid_t>(fuses.front().word.load(std::memory_order_relaxed) & FUTEX_TID_MASK);
  }

 private:
  robust_list_head head_{};
  robust_list_head* displaced_ = nullptr;
};

}  // namespace orrery::ipc
