// The rank's side of lending a core to the agent, which ipc/lending.hpp describes.
#pragma once

#include "ipc/channel.hpp"

namespace orrery::rank {

/// Lowers the calling thread's priority, and that of the threads that it starts from now on, if
/// `orrery run` has given this rank a core and the agent none. Only the first call does anything.
///
/// The agent can't raise its own priority without a privilege. As a rank's equal, it waits out the
/// rank's time slice whenever it has had its share, and every read waits with it.
void give_way_to_agent(int steps);

/// Sleeps in the kernel, unless `rank_asleep` has changed from `sleep`.
void sleep_on_channel(ipc::Channel& channel, std::uint32_t sleep, Duration nap);

/// For as long as it lives, the agent may poll on the calling thread's core.
class CoreLoan {
 public:
  CoreLoan(ipc::Channel& channel, const ipc::LendingBoard& board);
  CoreLoan(const CoreLoan&) = delete;
  CoreLoan& operator=(const CoreLoan&) = delete;
  /// Lets the polling thread put down the engine lock first. If the rank ran ahead of it, the whole
  /// machine would wait for the end of the rank's time slice.
  ~CoreLoan();

  /// Gives up the core while `rank_asleep` holds `sleep`, for `nap` at most.
  void rest(std::uint32_t sleep, Duration nap, bool may_yield);
  /// The same, but only until the agent finds no work, and without ever sleeping.
  void lend_briefly(std::uint32_t sleep);

 private:
  void wake_polling_thread() const;
  bool yield_while(std::uint32_t sleep, Instant now, Instant end);

  ipc::Channel& channel_;
  const ipc::LendingBoard& board_;
  const unsigned core_ = ::sched_getcpu();
};

}  // namespace orrery::rank
