// What MPI's messages need of the component for windows, which has an endpoint and a thread of its
// own.
#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "mpi/pml/loss.hpp"

namespace orrery::mpi::pml {

class Companion {
 public:
  /// Changes whenever it has taken in a message.
  [[nodiscard]] virtual std::uint64_t activity() const = 0;
  /// Whether more may come at any moment that only Open MPI's progress loop sees at once.
  [[nodiscard]] virtual bool is_busy() = 0;
  /// Waits at its endpoint until there is work for that loop, unless it is busy.
  virtual void wait(Timeout timeout) = 0;
  /// That loop won't run for a while, so its thread has to do the work.
  virtual void hand_over() = 0;

  /// After this, none of those ranks touches a window of this process.
  virtual void adopt(std::span<const Loss> losses) = 0;
  /// Those that it has seen since the last call.
  virtual std::vector<Loss> take_losses() = 0;
  [[nodiscard]] bool has_losses() const { return has_losses_.load(std::memory_order_relaxed); }

 protected:
  ~Companion() = default;

  std::atomic<bool> has_losses_ = false;
};

}  // namespace orrery::mpi::pml
