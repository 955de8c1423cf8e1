// The lock on one member's part of a window.
//
// Requests are granted in order, so that nobody starves. Two exceptions keep that order from making
// a deadlock out of a correct program:
// - A shared request that waits only behind an exclusive request overtakes it after a while, since
//   the holders may be waiting for its rank. All that wait then go together, so the holders have
//   another such while in which to leave. It doubles up to a limit, until the exclusive request has
//   its turn. It also grows if it was too short for a holder to leave, by the longest hold at most.
// - A request of MPI_Win_lock_all is sent away after a while if the lock is held exclusively, since
//   the holder may be waiting for another lock that the same call has got. That while grows with
//   each attempt.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/time.hpp"

namespace orrery::mpi::osc {

enum class Mode : std::uint8_t { exclusive, shared, shared_with_all };

enum class Verdict : std::uint8_t {
  granted,
  busy,
  failed,  ///< The lock's owner was lost, or its exclusive holder, whose changes may be half made.
};

/// The most that some holders or waiters want of a lock.
enum class Use : std::uint8_t { none, shared, exclusive };

class WindowLock {
 public:
  static constexpr Duration least_patience = std::chrono::milliseconds(10);
  static constexpr Duration most_patience = std::chrono::milliseconds(640);

  struct Decision {
    int rank;
    Verdict verdict;
    friend bool operator==(const Decision&, const Decision&) = default;
  };

  void request(int rank, Mode mode, Instant now, int attempt = 0);
  /// Also withdraws a request that is still waiting.
  void release(int rank, Instant now);
  /// `outside` is what it has held without a request here.
  void lose(int rank, Use outside = Use::none);

  [[nodiscard]] bool has_waiters() const { return !waiters_.empty(); }
  /// Needs a waiter.
  [[nodiscard]] Instant start_of_longest_wait() const { return waiters_.front().since; }
  /// Of holders and waiters together. It is exclusive for good once the lock is spoiled.
  [[nodiscard]] Use use() const;
  /// Ends the requests that can be ended now, while others hold the lock from `outside`.
  std::vector<Decision> decide(Instant now, Use outside = Use::none);

 private:
  struct Waiter {
    int rank;
    Mode mode;
    Instant since;
    Instant gives_up_at;
  };

  [[nodiscard]] Use use_by_holders() const;

  std::vector<Waiter> waiters_;
  std::map<int, Instant> holders_;  ///< With when each was let in.
  bool exclusive_ = false;
  bool spoiled_ = false;
  Duration patience_ = least_patience;
  Duration shortfall_{};
  Instant last_overtaking_ = Instant::min();
};

}  // namespace orrery::mpi::osc
