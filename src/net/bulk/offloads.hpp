// Work that a saturated engine leaves to the copy workers, and so to other cores.
//
//   staged --publish--> waiting --any thread takes it--> running --> ended --finish--> its sequel
//
// A job shares nothing with the engine while it runs, and its sequel runs with the engine lock. No
// job depends on a worker: one that is overdue is run by the engine's own thread. Each rank has one
// job at most, which bounds the queue. journal/offloading-the-engine.md has the reasons.
#pragma once

#include <deque>
#include <functional>

#include "net/bulk/adaptive_mutex.hpp"
#include "net/bulk/lane.hpp"

namespace orrery::net {

class Offloads {
 public:
  /// The copy workers know the queue as the lane with this number, which no real one has.
  static constexpr std::uint64_t lane = 0;
  /// A worker that has been called comes within this, unless its core is taken.
  static constexpr Duration patience = 150us;
  /// One engine can't keep more of them busy.
  static constexpr int most_workers = 3;

  struct Job {
    std::function<void()> work;
    std::function<void()> sequel;
  };

  explicit Offloads(LaneBoard& board) : board_(board) {}

  // For the thread that holds the engine lock.

  void stage(Job job) { staged_.push_back(std::move(job)); }
  /// True if one more copy worker must be given `lane`.
  [[nodiscard]] bool publish();
  [[nodiscard]] bool has_overdue() const { return has_waited_for(patience); }
  /// Whether a job has yet to be taken, or a sequel to be run. The engine must not sleep then.
  [[nodiscard]] bool need_tending() const {
    return !staged_.empty() || (published_ > 0 && (has_waiting() || has_ended()));
  }
  /// Runs the sequels of the jobs that have ended. False if there are none.
  bool finish();

  // For any thread, without the engine lock.

  [[nodiscard]] bool has_ended() const { return has_ended_.load(); }
  /// False if none waits.
  bool run_one();
  /// For a thread that has been given `lane`. One that `lingers` goes on with further jobs, and
  /// waits a moment for them.
  Lane::Turn take_turn(bool lingers);

 private:
  struct Waiting {
    Job job;
    Instant since;
  };

  [[nodiscard]] bool has_waiting() const { return waiting_since_.load() != Instant::max(); }
  [[nodiscard]] bool has_waited_for(Duration time) const {
    return published_ > 0 && Clock::now() - time > waiting_since_.load();
  }

  LaneBoard& board_;
  std::vector<Job> staged_;
  std::vector<Job> finishing_;
  std::size_t published_ = 0;  ///< And not finished.

  alignas(cache_line_bytes) std::atomic<Instant> waiting_since_ = Instant::max();  ///< The oldest.
  std::atomic<int> workers_ = 0;  ///< Those that have `lane`.
  AdaptiveMutex waiting_mutex_;
  std::deque<Waiting> waiting_;

  alignas(cache_line_bytes) std::atomic<bool> has_ended_ = false;
  AdaptiveMutex ended_mutex_;
  std::vector<Job> ended_;
};

}  // namespace orrery::net
