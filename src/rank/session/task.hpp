// An operation that the library composes of ordinary requests, such as a collective.
//
//   Session::start --> running <--> idle --> due --> running --> ... --> finished --> released
//
// The application sees one request. No thread belongs to a task: whichever thread finds it due
// advances it, and the progress thread does so while the application makes no call.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <optional>

#include "orrery/orrery.hpp"
#include "rank/memory/allocation_holds.hpp"
#include "wire/commands.hpp"

namespace orrery::rank {

class Task {
 public:
  /// What the task's request ends with. An error names `completion.peer`.
  struct Ending {
    Cause cause = Cause::none;
    Completion completion;
    const char* detail = "";  ///< It must last until `released` is called.
    bool matched = false;     ///< Whether an error carries the completion too.
  };

  /// Who has to act before an unfinished task can go on. It tells a waiting thread whether the
  /// agent has any use for its core.
  enum class Awaited : std::uint8_t { unknown, peers, agent };

  Task() = default;
  Task(const Task&) = delete;
  Task& operator=(const Task&) = delete;

  /// Calls `visit` with each buffer of the application's that the task may touch. The session
  /// treats those as it does the buffer of any request, from the start until the task has finished.
  virtual void name_buffers(absl::FunctionRef<void(ByteView)> visit) const = 0;

  /// Does all that can be done without waiting for a request. It must not throw. It runs without
  /// the session's lock, on one thread at a time, and the requests that it posts are its children.
  ///
  /// It is called at the start, after a child has finished, after news of a peer or the agent,
  /// after a cancel, a drop or `make_way`, and at least every 125 ms unless thousands of tasks
  /// wait. That goes on after a leave or the loss of the agent, until it has called `finish`.
  virtual void advance() = 0;
  /// Whether one `advance` may take many milliseconds. It is called under the session's lock.
  [[nodiscard]] virtual bool may_take_long() const { return false; }
  /// These two are called under the session's lock, between an `advance` that has asked to be
  /// polled and the next, which follows once there is news. The second comes before no thread polls
  /// for a while, and has whoever brings the news call `Session::wake_neighbour`.
  virtual bool has_news() { return false; }
  virtual void ask_to_be_woken() {}
  /// Called under the session's lock, which is held until the request has finished. Returns the
  /// task that has waited for this one, if any, which therefore can't be seen to finish first.
  virtual Task* make_way() { return nullptr; }
  /// The task has finished or was refused, and its handle is gone. The session never touches it
  /// again, so it may be destroyed or started anew. This too runs without the session's lock.
  virtual void released() = 0;

 protected:
  ~Task() = default;

  /// For `advance`. The request finishes when that returns, so no child may still use a buffer of
  /// the application.
  void finish(const Ending& ending) { ending_ = ending; }
  /// For an `advance` that waits for shared memory to change.
  void ask_to_be_polled() { wants_polling_ = true; }
  /// For an `advance` that has more to do, once its thread has seen to other business.
  void pause() { has_paused_ = true; }
  /// For an `advance` that waits only for another task. It is then woken by nothing but that one's
  /// `make_way` or a cancel, so any number may wait at no cost.
  void wait_for_turn() { waits_for_turn_ = true; }
  /// For an `advance` that doesn't finish.
  void note_awaited(Awaited awaited) { awaited_ = awaited; }
  /// Whether the request has been cancelled or dropped.
  [[nodiscard]] bool is_cancelled() const { return is_cancelled_; }
  /// Whether a thread is dropping the request, which waits until the task has finished.
  [[nodiscard]] bool is_dropped() const { return is_dropped_; }

 private:
  friend class Session;
  friend class TaskQueue;
  enum class State : std::uint8_t { finished, queued, idle, polled, due, running, running_and_due };

  std::optional<Ending> ending_;
  bool wants_polling_ = false;
  bool waits_for_turn_ = false;
  bool has_paused_ = false;
  Awaited awaited_ = Awaited::unknown;
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<bool> is_dropped_ = false;

  // These change under the session's lock.
  State state_ = State::finished;
  wire::RequestId request_;
  HeldAllocations holds_;
  Task* previous_ = nullptr;  ///< In one of the queue's lists.
  Task* next_ = nullptr;
  Task* next_polled_ = nullptr;
};

}  // namespace orrery::rank
