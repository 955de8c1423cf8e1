// A word of shared memory that the kernel marks the moment that a process begins to die.
//
// The events on its descriptors come later, and wait their turn behind other input.
#pragma once

#include <linux/futex.h>

#include <atomic>
#include <cstdint>

namespace orrery::transport {

/// While this lasts, the word is marked if the calling thread ends, however it ends. That thread
/// must use no robust mutex meanwhile.
class DeathMark {
 public:
  explicit DeathMark(std::atomic<std::uint32_t>& word);
  DeathMark(const DeathMark&) = delete;
  DeathMark& operator=(const DeathMark&) = delete;
  ~DeathMark();

  [[nodiscard]] static bool is_on(const std::atomic<std::uint32_t>& word) {
    return (word.load(std::memory_order_relaxed) & FUTEX_OWNER_DIED) != 0;
  }

 private:
  robust_list_head head_{};
  robust_list entry_{};
  robust_list_head* displaced_ = nullptr;
};

}  // namespace orrery::transport
