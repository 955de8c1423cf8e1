#include "rank/session/progress_engine.hpp"

#include "rank/session/progress_thread.hpp"
#include "rank/session/step_thread.hpp"

namespace orrery::rank {
namespace {

/// A poll is a system call, so a pass of tests over many requests makes only one in this time.
constexpr Duration time_between_tests = 500ns;
/// A thread that lends its core doesn't see its sockets.
constexpr Duration longest_loan = 20us;
/// A sleeper whose acknowledgement is late has to repeat the message.
constexpr Duration longest_busy_nap = 300us;

}  // namespace

void ProgressEngine::drain_and_advance() {
  Lock held(lock_);
  take_reports();
  if (reports_.has_transfers()) advance_transfers();
  advance_due_tasks(held);
}

void ProgressEngine::end_burst(bool goes_on) {
  note_end_of_burst(goes_on);
  if (!reports_.holds_sends()) return;
  const Lock held(lock_);
  reports_.write_held_sends();
}

void ProgressEngine::note_end_of_burst(bool goes_on) {
  const Instant end = burst_ended_at_.load(std::memory_order_relaxed);
  if (end == Instant{} || (end == Instant::max() && !goes_on))
    burst_ended_at_.store(goes_on ? Instant::max() : Clock::now(), std::memory_order_relaxed);
}

void ProgressEngine::drain() {
  take_reports();
  delegate_due_tasks();
}

/// It reads no more than the ring can have held when it began.
void ProgressEngine::take_reports() {
  if (!reports_.has_input()) return;
  const std::uint64_t end = reports_.ring_reader().position() + ipc::Ring::capacity;
  do {
    if (requests_.in_use() >= RequestTable::cached_count) reports_.look_ahead();
    reports_.read(Caller::application);
  } while (reports_.has_reports() && reports_.ring_reader().position() < end);
  publish_news();
}

bool ProgressEngine::poll_sockets(bool is_test) {
  const Instant now = Clock::now();
  if (is_test && now < next_socket_test_.load(std::memory_order_relaxed)) return false;
  Lock held(lock_, std::try_to_lock);
  if (!held) return false;
  take_reports();
  const bool has_read = read_sockets(Caller::application, now);
  // A collective's next step goes first, and may carry an answer.
  advance_due_tasks(held);
  if (has_read) reports_.answer_directly();
  if (is_test && !has_read)
    next_socket_test_.store(Clock::now() + time_between_tests, std::memory_order_relaxed);
  return true;
}

bool ProgressEngine::answer_reads(Instant now) {
  channel_.note_test(now);
  if (!reports_.has_input() && !reports_.has_transfers() && !reports_.sockets().is_in_use())
    return false;
  const Lock held(lock_, std::try_to_lock);
  if (!held || reports_.pairs() == nullptr) return false;
  const std::uint64_t before = reports_.pairs()->reads().requests_seen();
  const bool had_input = reports_.has_input();
  take_reports();
  if (read_sockets(Caller::application, now)) reports_.answer_directly();
  if (reports_.has_transfers()) advance_transfers();
  // This thread may have taken what another was about to be woken for.
  if (had_input) wake_sleepers();
  delegate_due_tasks();
  return reports_.pairs() != nullptr && reports_.pairs()->reads().requests_seen() != before;
}

bool ProgressEngine::read_sockets(Caller caller, Instant now) {
  if (!reports_.sockets().is_in_use() || reports_.is_starved()) return false;
  // Requests may also end as the reader begins to starve.
  if (reports_.read_directly(caller, now) == 0 && !reports_.is_starved()) return false;
  publish_news();
  // This thread may have taken the arrival before it could wake anybody.
  wake_sleepers();
  return true;
}

Duration ProgressEngine::prepare_sockets_for(Duration nap, bool is_loan) {
  if (!reports_.sockets().is_in_use() || reports_.direct() == nullptr) return nap;
  if (reports_.direct()->has_unread()) return {};
  if (is_loan) return std::min(nap, longest_loan);
  reports_.sockets().arm();
  const bool must_poll = reports_.direct()->is_busy() || !reports_.sockets().is_watched();
  return must_poll ? std::min(nap, longest_busy_nap) : nap;
}

void ProgressEngine::advance_transfers() {
  const Instant now = Clock::now();
  watch_transfers(now);
  reports_.call(&core::PairRings::advance, now);
}

void ProgressEngine::watch_transfers(Instant now) {
  transfers_advanced_at_.store(now, std::memory_order_relaxed);
  channel_.note_test(now);
  if (!std::exchange(watches_transfers_, true)) lock_.call_progress_thread();
}

/// It goes on watching for a while, so that a run of transfers doesn't have to wake it for each.
Duration ProgressEngine::tend_transfers() {
  if (!watches_transfers_ && !reports_.has_transfers()) return 1h;
  const Instant now = Clock::now();
  reports_.call(&core::PairRings::expire, now);
  watches_transfers_ =
      reports_.has_transfers() || now < transfers_advanced_at_.load() + 2 * transfer_tick;
  return watches_transfers_ ? transfer_tick : 1h;
}

void ProgressEngine::advance(Lock& held, Task& task) {
  held.unlock();
  tasks_.advance(task);
  held.lock();
  const auto finished = tasks_.put_down(task);
  if (!finished) {
    has_polled_task_ |= tasks_.has_polled();
    if (tasks_.has_polled() && !std::exchange(tends_polled_tasks_, true))
      lock_.call_progress_thread();
    return;
  }
  if (Task* next = task.make_way()) tasks_.wake(*next);
  if (tasks_.empty()) channel_.has_tasks.store(0, std::memory_order_relaxed);
  sink_.take_ending(finished->request, finished->ending);
}

void ProgressEngine::advance_due_tasks(Lock& held, StepThread* step_thread) {
  tasks_.poll();
  if (!tasks_.has_due() || tasks_.is_advancing()) return;
  Instant end;
  for (std::size_t count = 0; count < task_batch && tasks_.has_due(); ++count) {
    // Most calls find one task, and need no clock.
    if (count == 1) end = Clock::now() + task_batch_time;
    if (count > 1 && Clock::now() >= end) break;
    Task* task = tasks_.take_due();
    if (task == nullptr) break;
    // The task has waited, so its next sends begin a new burst.
    note_end_of_burst(false);
    if (step_thread == nullptr || !task->may_take_long() || !step_thread->try_to_take(held, *task))
      advance(held, *task);
  }
  delegate_due_tasks();
}

void ProgressEngine::delegate_due_tasks() {
  if (tasks_.has_due() && !tasks_.is_advancing()) lock_.call_progress_thread();
}

void ProgressEngine::finish_tasks(Lock& held) {
  while (!tasks_.empty()) {
    tasks_.wake_all();
    do {
      advance_due_tasks(held);
    } while (tasks_.has_due() && !tasks_.is_advancing());
    held.unlock();
    std::this_thread::sleep_for(100us);
    held.lock();
  }
}

/// It looks at intervals while there have been polled tasks, so that their starts need not call it.
Duration ProgressEngine::tend_polled_tasks(bool serves_tasks) {
  tends_polled_tasks_ = std::exchange(has_polled_task_, false) || tasks_.has_polled();
  if (serves_tasks && !tasks_.try_to_arm()) return {};
  const Instant now = Clock::now();
  return tends_polled_tasks_ ? ProgressThread::next_tick(now) - now : Duration{1h};
}

}  // namespace orrery::rank
