// Lets one thread change a stretch of a part with plain stores. Those that swap cells share it.
//
// Its holder may be stopped. So each of its stores looks at the lock within the gate's sequence,
// and one that has waited for long revokes the lock, outlasts the holder's thread, and goes on.
// Nobody waits for a sharer: while there is one, all swap.
#pragma once

#include "mpi/osc/header.hpp"

namespace orrery::mpi::osc {

class AccumulateLock {
 public:
  AccumulateLock(Header& header, int place) : header_(header), port_(header.ports()[place]) {}

  [[nodiscard]] const Gate& gate() const { return port_.gate; }

  void lock_shared();
  void unlock_shared() { --port_.accumulating; }

  /// It waits for some holders, but for no sharer.
  [[nodiscard]] bool try_lock();
  void unlock();
  /// For the holder. Returns how many it has stored before it was barred, or lost the lock.
  [[nodiscard]] std::size_t store(Cell* to, std::span<const Cell> cells) const {
    return gate().store_while(header_.accumulator, token_, to, cells);
  }

 private:
  [[nodiscard]] bool is_shared() const;
  void outwait(std::uint64_t holder);

  Header& header_;
  Port& port_;
  std::uint64_t token_ = 0;
};

}  // namespace orrery::mpi::osc
