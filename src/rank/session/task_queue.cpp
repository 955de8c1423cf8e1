#include "rank/session/task_queue.hpp"

#include <utility>

namespace orrery::rank {
namespace {

struct Advancing {
  const TaskQueue* queue = nullptr;
  wire::RequestId request;
};

thread_local Advancing advancing;

}  // namespace

void TaskQueue::List::push_back(Task& task) {
  task.previous_ = std::exchange(last, &task);
  task.next_ = nullptr;
  (task.previous_ != nullptr ? task.previous_->next_ : first) = &task;
  ++size;
}

void TaskQueue::List::remove(Task& task) {
  (task.previous_ != nullptr ? task.previous_->next_ : first) = task.next_;
  (task.next_ != nullptr ? task.next_->previous_ : last) = task.previous_;
  --size;
}

bool TaskQueue::is_advancing() const {
  return advancing.queue == this;
}

void TaskQueue::open(Task& task, wire::RequestId request) {
  task.ending_.reset();
  task.has_paused_ = false;
  task.is_cancelled_.store(false, std::memory_order_relaxed);
  task.is_dropped_.store(false, std::memory_order_relaxed);
  task.state_ = Task::State::running;
  task.request_ = request;
  ++open_count_;
  by_request_[request.value].task = &task;
  by_request_[request.value].is_open = true;
}

void TaskQueue::adopt(wire::RequestId child) {
  by_request_[child.value].has_parent = is_advancing();
  by_request_[child.value].parent = advancing.request;
}

void TaskQueue::wake_parent_of(wire::RequestId child) {
  if (!std::exchange(by_request_[child.value].has_parent, false)) return;
  const Entry& parent = by_request_[by_request_[child.value].parent.value];
  if (parent.is_open) wake(*parent.task);
}

void TaskQueue::cancel(Task& task, bool is_dropped) {
  if (is_dropped) task.is_dropped_ = true;
  task.is_cancelled_ = true;
  wake(task);
}

void TaskQueue::wake(Task& task) {
  if (task.state_ == Task::State::running) task.state_ = Task::State::running_and_due;
  if (task.state_ == Task::State::polled) stop_polling(task);
  if (task.state_ == Task::State::idle) {
    idle_.remove(task);
  } else if (task.state_ != Task::State::queued) {
    return;
  }
  task.state_ = Task::State::due;
  due_.push_back(task);
  has_due_.store(true, std::memory_order_relaxed);
}

void TaskQueue::wake_all() {
  wake_idle(idle_.size);
}

void TaskQueue::wake_idle(std::size_t count) {
  for (; count > 0 && idle_.first != nullptr; --count) wake(*idle_.first);
}

void TaskQueue::poll() {
  for (Task* task = first_polled_; task != nullptr; task = task->next_polled_) {
    if (task->has_news()) wake(*task);
  }
}

bool TaskQueue::try_to_arm() {
  for (Task* task = first_polled_; task != nullptr; task = task->next_polled_) {
    task->ask_to_be_woken();
    if (task->has_news()) return false;
  }
  return true;
}

void TaskQueue::stop_polling(Task& task) {
  Task** link = &first_polled_;
  while (*link != &task) link = &(*link)->next_polled_;
  *link = task.next_polled_;
  has_polled_.store(first_polled_ != nullptr, std::memory_order_relaxed);
  task.state_ = Task::State::idle;
}

Task* TaskQueue::take_due() {
  Task* task = due_.first;
  if (task == nullptr || std::exchange(task->has_paused_, false)) return nullptr;
  due_.remove(*task);
  has_due_.store(due_.first != nullptr, std::memory_order_relaxed);
  task->state_ = Task::State::running;
  return task;
}

Task* TaskQueue::take_handed_over() {
  Task* task = handed_over_.first;
  if (task != nullptr) handed_over_.remove(*task);
  return task;
}

void TaskQueue::advance(Task& task) const {
  const Advancing outer = std::exchange(advancing, {this, task.request_});
  task.advance();
  advancing = outer;
}

std::optional<TaskQueue::Finished> TaskQueue::put_down(Task& task) {
  const bool wants_polling = std::exchange(task.wants_polling_, false);
  const bool waits_for_turn = std::exchange(task.waits_for_turn_, false);
  awaited_.store(std::exchange(task.awaited_, {}), std::memory_order_relaxed);
  if (!task.ending_) {
    const bool is_due = task.has_paused_ || task.state_ == Task::State::running_and_due;
    task.state_ = waits_for_turn ? Task::State::queued : Task::State::idle;
    if (!waits_for_turn) idle_.push_back(task);
    if (is_due) {
      wake(task);
    } else if (wants_polling) {
      task.state_ = Task::State::polled;
      task.next_polled_ = std::exchange(first_polled_, &task);
      has_polled_.store(true, std::memory_order_relaxed);
    }
    return std::nullopt;
  }
  task.state_ = Task::State::finished;
  by_request_[task.request_.value].is_open = false;
  --open_count_;
  return Finished{task.request_, *task.ending_};
}

}  // namespace orrery::rank
