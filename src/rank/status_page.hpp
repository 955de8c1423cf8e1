// A session's own wire::RankStatus, and the doorbell that those who read it ring.
#pragma once

#include <linux/futex.h>

#include "base/descriptor.hpp"
#include "wire/rank_status.hpp"

namespace orrery::rank {

class StatusPage {
 public:
  static Outcome<StatusPage> create();

  [[nodiscard]] const Descriptor& file() const { return file_; }
  [[nodiscard]] const Descriptor& doorbell() const { return doorbell_; }
  [[nodiscard]] wire::RankStatus& status() const {
    return *reinterpret_cast<wire::RankStatus*>(mapping_.bytes().data());
  }

  /// The rank counts as alive from now until the calling thread ends, however it ends. That thread
  /// must use no robust mutex, and this object must not move or end before it does.
  void tie_to_this_thread();

  /// Sets or clears one bit of `RankStatus::sleep`, and fences. One thread at a time may call it.
  void announce(std::uint32_t sleeper, bool asleep) const {
    const std::uint32_t next = status().sleep.load() + wire::RankStatus::sleep_step;
    status().sleep.store(asleep ? next | sleeper : next & ~sleeper);
  }
  [[nodiscard]] bool says_asleep(std::uint32_t sleeper) const {
    return (status().sleep.load(std::memory_order_relaxed) & sleeper) != 0;
  }
  void ring() const;

 private:
  Descriptor file_;
  Descriptor doorbell_;
  Mapping mapping_;
  robust_list_head robust_head_{};
  robust_list robust_entry_{};
};

}  // namespace orrery::rank
