// MPI_Win_lock_all in a large window. If each caller asked each target, the messages would grow
// with the square of the members. So rank 0 takes the locks once for a batch of callers.
//
//   callers              broker               targets
//   join ------------->  share ------------>  takes a share if it can at once
//        <-- admission          <-- shared
//   leave ------------>  unshare ---------->  drops it, once all of the batch have left
//        <------------------------- recall    if an exclusive request has waited long for that
//   recalled ------------------------------>  drops it, once all that it has asked have left
//
// A batch waits for no lock, and so is part of no deadlock: if one is busy, the callers ask for
// themselves. The broker's loss releases nothing, and its silence keeps nothing held.
// journal/lock-all-in-batches.md has the alternatives.
#pragma once

#include <bitset>
#include <map>
#include <set>

#include "mpi/osc/roster.hpp"
#include "mpi/osc/window_lock.hpp"

namespace orrery::mpi::osc {

using BatchNumber = std::int32_t;
/// Includes the members of a batch. In a larger window, a bit stands for several ranks in a row.
using Cover = std::bitset<1024>;

class LockBroker {
 public:
  static constexpr int rank = 0;

  explicit LockBroker(Roster& roster) : roster_(roster) {}

  void join(int caller);
  /// A target's, on the batch that is being formed.
  void take_verdict(Verdict verdict);
  void leave(BatchNumber batch);
  /// After the loss of any member. All callers then ask for themselves, as they may still reach it.
  void resign();

 private:
  void begin_batch();
  void end_batch();
  void reject(std::vector<int>& callers);
  void unshare(BatchNumber batch);

  Roster& roster_;
  std::vector<int> forming_;
  std::vector<int> waiting_;  ///< For the next batch.
  BatchNumber latest_ = 0;
  int unanswered_ = 0;
  Verdict worst_ = Verdict::granted;
  std::map<BatchNumber, std::size_t> holders_;  ///< How many have yet to leave.
  bool has_resigned_ = false;
};

/// The batches that share one target's lock.
class BatchShares {
 public:
  /// How long a request leaves it to the broker, which needs far fewer messages than a recall.
  static constexpr std::chrono::milliseconds patience{250};

  explicit BatchShares(Roster& roster) : roster_(roster) {}

  [[nodiscard]] Use use() const { return shares_.empty() ? Use::none : Use::shared; }
  void add(BatchNumber batch, Body cover);
  void remove(BatchNumber batch) { shares_.erase(batch); }
  /// Asks each member of a batch, once, to say when it has left.
  void recall();
  void take_recalled(int member, BatchNumber batch);
  void lose(int member);

 private:
  struct Share {
    Cover cover;            ///< Those that have yet to be asked.
    std::set<int> awaited;  ///< Those that have yet to answer.

    [[nodiscard]] bool is_over() const { return awaited.empty() && cover.none(); }
  };

  Roster& roster_;
  std::map<BatchNumber, Share> shares_;
};

}  // namespace orrery::mpi::osc
