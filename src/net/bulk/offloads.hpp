// The system calls that a saturated engine leaves to other cores: reading the ranks' memory for
// remote reads, and summing and sending the control streams.
//
//   staged --publish--> waiting --any thread takes it--> running --> ended --finish--> its sequel
//
// A job shares nothing with the engine while it runs, and its sequel runs with the engine lock. No
// job depends on another thread: one that nobody has taken in time is run by the engine's own.
// Each rank and each connection has one job at most, which bounds the queue.
// journal/offloading-the-engine.md has the reasons.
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

  struct Job {
    std::function<void()> work;
    std::function<void()> sequel;
  };

  explicit Offloads(LaneBoard& board) : board_(board) {}

  // For the thread that holds the engine lock.

  /// Whether a job is better left to another core than done at once.
  bool are_wanted = false;

  void stage(Job job) { staged_.push_back(std::move(job)); }
  void publish();
  /// Whether a copy worker must be given `lane` now. Up to `most` have it at a time.
  [[nodiscard]] bool needs_worker(int most);
  [[nodiscard]] bool has_overdue() const;
  /// Runs the sequels of the jobs that have ended. False if there are none.
  bool finish();
  /// From `stage` to the sequel.
  [[nodiscard]] bool has_unfinished() const { return unfinished_ + staged_.size() > 0; }

  // For any thread, without the engine lock.

  [[nodiscard]] bool has_waiting() const { return waiting_since_.load() != Instant::max(); }
  [[nodiscard]] bool has_ended() const { return has_ended_.load(); }
  /// False if none waits, or another thread is taking one.
  bool run_one();
  /// For a thread that has been given `lane`. One that `lingers` waits a moment for further jobs.
  Lane::Turn take_turn(bool lingers);

 private:
  struct Waiting {
    Job job;
    Instant since;
  };

  LaneBoard& board_;
  std::vector<Job> staged_;
  std::vector<Job> finishing_;
  std::size_t unfinished_ = 0;

  alignas(cache_line_bytes) std::atomic<Instant> waiting_since_ = Instant::max();  ///< The oldest.
  alignas(cache_line_bytes) AdaptiveMutex waiting_mutex_;
  std::deque<Waiting> waiting_;

  alignas(cache_line_bytes) std::atomic<bool> has_ended_ = false;
  std::atomic<int> workers_ = 0;  ///< Those that have `lane`.
  alignas(cache_line_bytes) AdaptiveMutex ended_mutex_;
  std::vector<Job> ended_;
};

}  // namespace orrery::net
