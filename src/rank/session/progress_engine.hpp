// Moves a session's requests on: it reads the rings and sockets, and advances transfers and tasks.
// It has no thread of its own. Whichever thread calls it does the work of all.
#pragma once

#include "rank/session/report_reader.hpp"
#include "rank/session/request_table.hpp"
#include "rank/session/task_queue.hpp"

namespace orrery::rank {

class StepThread;

/// What a session shares with the classes that work for it, which derive from this.
struct SessionParts {
  using Lock = std::unique_lock<SessionLock>;

  ipc::Channel& channel_;
  SessionLock& lock_;
  CommandWriter& commands_;
  const RequestTable& requests_;
  ReportReader& reports_;
  TaskQueue& tasks_;
};

/// Where the outcomes of tasks end up. It is called under the session's lock.
class TaskSink {
 public:
  virtual void take_ending(wire::RequestId id, const Task::Ending& ending) = 0;

 protected:
  ~TaskSink() = default;
};

class ProgressEngine : SessionParts {
 public:
  /// How long a transfer through a pair ring may stand still once both ends have gone to compute.
  static constexpr Duration transfer_tick = 1ms;
  /// A thread advances no more tasks than this before it looks at its own business again.
  static constexpr std::size_t task_batch = 256;
  /// Nor does it begin a further one after this long.
  static constexpr Duration task_batch_time = 1ms;

  ProgressEngine(const SessionParts& parts, TaskSink& sink) : SessionParts(parts), sink_(sink) {}

  // These are called without the lock.

  /// Takes in all that has come, except on the sockets.
  void poll() {
    if (channel_.has_looked.load(std::memory_order_relaxed) == 0)
      channel_.has_looked.store(1, std::memory_order_relaxed);
    if (reports_.has_input() || tasks_.has_due() || tasks_.has_polled() || reports_.has_transfers())
      drain_and_advance();
  }
  /// False if it has not looked.
  bool poll_sockets(bool is_test);
  /// For a thread that waits at another session. Returns whether a read has been asked of this one.
  bool answer_reads(Instant now);
  /// Changes whenever a request may have finished.
  [[nodiscard]] std::uint64_t news() const { return news_.load(std::memory_order_acquire); }
  [[nodiscard]] Instant transfers_advanced_at() const { return transfers_advanced_at_.load(); }
  /// A burst is the sends between two waits. See `core::DirectPolicy`.
  [[nodiscard]] bool has_burst_ended() const {
    const Instant end = burst_ended_at_.load(std::memory_order_relaxed);
    return end != Instant{} && end != Instant::max() && !reports_.holds_sends();
  }
  /// If the caller `goes_on` to compute, its burst was in no hurry, unless it soon waits after all.
  void end_burst(bool goes_on);
  void note_end_of_burst(bool goes_on);

  // The rest is called under the lock. Those that are given it may put it down meanwhile.

  /// For a send. If that is the first of a burst, it gives the end of the last.
  std::optional<Instant> take_end_of_burst() {
    const Instant end = burst_ended_at_.load(std::memory_order_relaxed);
    if (end == Instant{}) return std::nullopt;
    burst_ended_at_.store({}, std::memory_order_relaxed);
    return end;
  }
  /// Has the progress thread give transfers and short reads up if nobody else looks after them.
  void watch_transfers(Instant now);
  void take_reports();
  /// The same for a thread that can't advance tasks.
  void drain();
  void publish_news() {
    news_.store(news_.load(std::memory_order_relaxed) + 1, std::memory_order_release);
  }
  void wake_sleepers() { ipc::wake_rank(channel_.rank_asleep); }

  /// Returns whether there was a record.
  bool read_sockets(Caller caller, Instant now);
  /// For a thread that is about to sleep or to lend its core. Returns for how long it may.
  Duration prepare_sockets_for(Duration nap, bool is_loan);

  void advance(Lock& held, Task& task);
  /// Those that may take long go to `step_thread`, if there is one.
  void advance_due_tasks(Lock& held, StepThread* step_thread = nullptr);
  /// For a thread that may have made a task due, and can't advance it.
  void delegate_due_tasks();
  /// For a leave, after which no thread of the library is left to do it.
  void finish_tasks(Lock& held);

  // These two are for the progress thread, and return how long that may sleep.
  Duration tend_transfers();
  Duration tend_polled_tasks(bool serves_tasks);

 private:
  void drain_and_advance();
  void advance_transfers();

  TaskSink& sink_;

  /// Waiting threads poll this, so it lies apart from what a post writes.
  alignas(cache_line_bytes) std::atomic<std::uint64_t> news_ = 0;

  /// It is zero during a burst, and the latest time while its thread goes on computing.
  alignas(cache_line_bytes) std::atomic<Instant> burst_ended_at_;
  std::atomic<Instant> next_socket_test_;
  std::atomic<Instant> transfers_advanced_at_;
  bool watches_transfers_ = false;   ///< Whether the progress thread takes short naps for them.
  bool has_polled_task_ = false;     ///< Since the progress thread last tended those.
  bool tends_polled_tasks_ = false;  ///< Whether it will again by itself.
};

}  // namespace orrery::rank
