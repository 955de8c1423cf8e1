// On Open MPI's own transports: the notices that are on their way to other ranks.
//
// A send to a rank that has died may never end there, so none is waited for without a limit.
#pragma once

#include <list>
#include <span>

#include "mpi/open_mpi.hpp"
#include "mpi/pml/skipped_calls.hpp"
#include "mpi/pml/thread_lock.hpp"

namespace orrery::mpi::coll {

/// On MPI_COMM_WORLD. None of Open MPI's messages has it.
inline constexpr int notice_tag = -6;

/// What one member of a communicator tells another of its collectives.
struct Notice {
  enum class Kind : std::uint32_t {
    skip,        ///< It has been refused a call.
    roll_call,   ///< It has come to a round of a roll call.
    absence,     ///< It has freed the communicator without making the receiver's roll call.
    difference,  ///< The members have differed.
  };

  Kind kind;
  std::uint32_t is_blocking = 1;
  std::uint64_t seat = 0;
  /// For a roll call, the ordinal is that of the call, and the place is the round.
  pml::Skip skip{};
};

class Outbox {
 public:
  /// Tells all of them but this rank, without waiting.
  void post(std::span<const Rank> members, const Notice& notice);
  /// Gives the notices a moment to leave, as the program's next call of MPI may be far off.
  void flush();

 private:
  struct Letter {
    Notice notice;
    MPI_Request request = nullptr;
  };

  /// Frees those that have left. Returns whether that was all that are still waited for.
  bool reap();

  pml::ThreadLock lock_;
  std::list<Letter> awaited_;
  std::list<Letter> overdue_;
};

}  // namespace orrery::mpi::coll
