// The unfinished tasks of a session, and which of them are due to be advanced.
#pragma once

#include <vector>

#include "rank/session/task.hpp"

namespace orrery::rank {

/// It is used under the session's lock, except where a function says otherwise.
class TaskQueue {
 public:
  /// Nothing else allocates.
  void reserve(std::uint32_t requests) { by_request_.resize(requests); }

  /// Any thread may ask these three, without the lock.
  [[nodiscard]] bool has_polled() const { return has_polled_.load(std::memory_order_relaxed); }
  /// What the task that ran last has said. Any thread may ask.
  [[nodiscard]] Task::Awaited awaited() const { return awaited_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool has_due() const { return has_due_.load(std::memory_order_relaxed); }
  /// Whether the calling thread is within `advance` for a task of this queue.
  [[nodiscard]] bool is_advancing() const;
  [[nodiscard]] bool empty() const { return open_count_ == 0; }

  /// The task is running, and the caller advances it.
  void open(Task& task, wire::RequestId request);
  /// A task is known by its request until that is released.
  [[nodiscard]] Task& task_of(wire::RequestId request) const {
    return *by_request_[request.value].task;
  }
  void note_posted(wire::RequestId request) {
    if (!empty()) adopt(request);
  }
  void note_finished(wire::RequestId request) {
    if (!empty()) wake_parent_of(request);
  }
  /// Makes the request a child of the task that the calling thread advances, if any.
  void adopt(wire::RequestId child);

  void cancel(Task& task, bool is_dropped);
  /// It does nothing to a task that has finished.
  void wake(Task& task);
  /// Those that wait for their turn sleep on.
  void wake_all();
  [[nodiscard]] std::size_t idle_count() const { return idle_.size; }
  /// Wakes as many of those that have been idle for longest.
  void wake_idle(std::size_t count);
  /// Wakes the polled tasks that have news.
  void poll();
  /// For a thread that is about to sleep. False if it must look again instead.
  [[nodiscard]] bool try_to_arm();

  /// The task that has been due for longest, which is running from now on, or null. It is null once
  /// for a task that has paused, too.
  Task* take_due();
  /// Leaves a running task to the thread that calls the next function.
  void hand_over(Task& task) { handed_over_.push_back(task); }
  Task* take_handed_over();
  /// For a running task, without the lock.
  void advance(Task& task) const;
  struct Finished {
    wire::RequestId request;
    Task::Ending ending;
  };
  /// Follows `advance`. The task is idle, due again, or finished.
  std::optional<Finished> put_down(Task& task);

 private:
  /// An entry may be left over from an earlier request of that number, which costs at most one
  /// needless `advance`.
  struct Entry {
    Task* task = nullptr;  ///< The one whose own request this is.
    bool is_open = false;
    bool has_parent = false;
    wire::RequestId parent;
  };

  struct List {
    void push_back(Task& task);
    void remove(Task& task);

    Task* first = nullptr;
    Task* last = nullptr;
    std::size_t size = 0;
  };

  void stop_polling(Task& task);
  void wake_parent_of(wire::RequestId child);

  std::atomic<bool> has_due_ = false;
  std::atomic<bool> has_polled_ = false;
  std::atomic<Task::Awaited> awaited_{};
  Task* first_polled_ = nullptr;
  List idle_;  ///< With the polled ones.
  List due_;
  List handed_over_;
  std::size_t open_count_ = 0;
  std::vector<Entry> by_request_;
};

}  // namespace orrery::rank
