#include "rank/session/step_thread.hpp"

#include "rank/session/progress_thread.hpp"

namespace orrery::rank {

bool StepThread::try_to_take(ProgressEngine::Lock& held, Task& task) {
  if (!thread_.started()) {
    held.unlock();
    const int error = thread_.try_start(
        "orrery-steps", [this] { run(); }, ProgressThread::stack_bytes);
    held.lock();
    if (error != 0) return false;
  }
  tasks_.hand_over(task);
  held.unlock();
  call();
  held.lock();
  return true;
}

void StepThread::stop() {
  if (!thread_.started()) return;
  stopping_ = true;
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
    ProgressEngine::Lock held(lock_);
    while (Task* task = tasks_.take_handed_over()) {
      progress_.advance(held, *task);
      // That thread sees to whatever the task waits for next, and to the one that it makes way for.
      lock_.call_progress_thread();
    }
    held.unlock();
    if (is_last_round) return;
    ipc::sleep_on(calls_, calls, 1h);
  }
}

}  // namespace orrery::rank
