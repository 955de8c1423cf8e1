// On Open MPI's own transports: the notices that are on their way to other ranks.
//
// A send to a rank that has died may never end there, so none is waited for without a limit.
#pragma once

#include <chrono>
#include <list>
#include <span>

#include "mpi/completion.hpp"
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
  /// A send may run the progress loop, so it is made without the lock.
  void post(std::span<const Rank> members, const Notice& notice) {
    std::list<Letter> letters;
    for (const Rank member : members) {
      if (member.value == ompi_comm_rank(MPI_COMM_WORLD) || member == no_rank) continue;
      Letter& letter = letters.emplace_back(Letter{notice});
      if (mca_pml.pml_isend(&letter.notice, sizeof(notice), MPI_BYTE, member.value, notice_tag,
                            MCA_PML_BASE_SEND_STANDARD, MPI_COMM_WORLD,
                            &letter.request) != OMPI_SUCCESS) {
        letters.pop_back();
      }
    }
    const std::scoped_lock held(lock_);
    awaited_.splice(awaited_.end(), letters);
  }

  /// Gives the notices a moment to leave, as the program's next call of MPI may be far off.
  void flush() {
    const auto deadline = std::chrono::steady_clock::now() + patience;
    for (; !reap(); opal_progress()) {
      if (std::chrono::steady_clock::now() < deadline) continue;
      const std::scoped_lock held(lock_);
      overdue_.splice(overdue_.end(), awaited_);
    }
  }

 private:
  /// It is enough for a new connection to a rank that is in a call of MPI.
  static constexpr std::chrono::milliseconds patience{500};

  struct Letter {
    Notice notice;
    MPI_Request request = nullptr;
  };

  /// Frees those that have left. Returns whether that was all that are still waited for.
  bool reap() {
    const auto has_left = [](Letter& letter) {
      return has_ended(letter.request) && ompi_request_free(&letter.request) == OMPI_SUCCESS;
    };
    const std::scoped_lock held(lock_);
    overdue_.remove_if(has_left);
    awaited_.remove_if(has_left);
    return awaited_.empty();
  }

  pml::ThreadLock lock_;
  std::list<Letter> awaited_;
  std::list<Letter> overdue_;
};

}  // namespace orrery::mpi::coll
