#include "rank/session/step_thread.hpp"

#include "rank/session/progress_thread.hpp"

namespace orrery::rank {

void StepThread::start() {
  if (is_running_) return;
  const std::unique_lock only_one(life_, std::try_to_lock);
  if (!only_one || stopping_ || thread_.started()) return;
  is_running_ = thread_.try_start(
                    "orrery-steps", [this] { run(); }, ProgressThread::stack_bytes) == 0;
}

bool StepThread::try_to_take(Lock& held, Task& task) {
  // In a queue here, the task would be out of reach of a thread that waits for it.
  if (!is_running_ || std::exchange(is_busy_, true)) return false;
  tasks_.hand_over(task);
  held.unlock();
  call();
  held.lock();
  return true;
}

void StepThread::stop() {
  const std::scoped_lock only_one(life_);
  stopping_ = true;
  if (!thread_.started()) return;
  call();
  thread_.join();
}

void StepThread::call() {
  ++calls_;
  ipc::wake_all_on(calls_);
}

void StepThread::run() {
  while (true) {
    const std::uint32_t calls = calls_;
    const bool is_last_round = stopping_;
    Lock held(lock_);
    while (Task* task = tasks_.take_handed_over()) {
      progress_.advance(held, *task);
      is_busy_ = false;
      // That thread sees to whatever the task waits for next, and to the one that it makes way for.
      lock_.call_progress_thread();
    }
    held.unlock();
    if (is_last_round) return;
    ipc::sleep_on(calls_, calls, 1h);
  }
}

}  // namespace orrery::rank
