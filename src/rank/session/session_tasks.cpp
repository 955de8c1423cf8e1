// How the requests of tasks begin and end.
#include "rank/session/session.hpp"

namespace orrery::rank {

RequestState& Session::start(Task& task, const Intent& intent) {
  task.name_buffers([&](ByteView buffer) { task.holds_.add(arena_, extent_of(buffer)); });
  if (task.may_take_long() && !inherited()) background_.expect_long_steps();
  Lock held(lock_);
  if (const Refusal refusal = admit(intent)) {
    task.holds_.clear(arena_);
    RequestState& refused = create_refused(intent, refusal);
    held.unlock();
    task.released();
    return refused;
  }
  ++handle_count_;
  RequestState& request = begin(intent);
  request.owner = Owner::task;
  request.copy = {};
  tasks_.open(task, request.id);
  background_.note_started_task();
  channel_->has_tasks.store(1, std::memory_order_relaxed);
  progress_.advance(held, task);
  progress_.advance_due_tasks(held);
  return request;
}

void Session::wake_task_after(const RequestState& request) {
  const Lock held(lock_);
  tasks_.adopt(request.id);
  if (request.finished()) tasks_.note_finished(request.id);
}

void Session::take_ending(wire::RequestId id, const Task::Ending& ending) {
  RequestState& request = requests_[id];
  request.completion = ending.completion;
  request.matched = ending.matched;
  request.detail = ending.detail;
  tasks_.task_of(id).holds_.clear(arena_);
  if (ending.cause == Cause::group_broken) steps_.note_failed_collective();
  finish(request, ending.cause);
}

void Session::note_disturbance() {
  ++disturbances_;
  tasks_.wake_all();
  progress_.delegate_due_tasks();
}

}  // namespace orrery::rank
