#include "rank/session/background_work.hpp"

#include "rank/session/progress_thread.hpp"

namespace orrery::rank {

Duration BackgroundWork::run(bool was_called) {
  constexpr Duration time_to_begin_waiting = 500us;
  constexpr Duration full_ring_pause = 500us;
  // A thread that is copying chunks hardly lets go of the lock, and reads the rings itself.
  const Instant now = Clock::now();
  if (!was_called && now < next_pair_tick_ &&
      now < progress_.transfers_advanced_at() + core::RingTransfers::patience)
    return ProgressEngine::transfer_tick;
  lock_.lock_in_background();
  Lock held(lock_, std::adopt_lock);
  reports_.tend_starvation();
  drain(held);
  const Duration until_task_tick = tend_tasks(held);
  // For a task that is left alone, this thread has to be woken by every message and publication.
  // But the thread that has just started one is usually about to wait, and would then lose its core
  // to each wake-up, only to be found outside a wait again.
  const bool is_left_alone = !tasks_.empty() && !waits_.has_waiting_thread();
  const bool may_be_awaited = std::exchange(has_started_task_, false) && is_left_alone;
  const bool serves_tasks = is_left_alone && !may_be_awaited;
  const Duration until_pair_tick =
      std::min({progress_.tend_transfers(), tend_pair_rings(serves_tasks),
                progress_.tend_polled_tasks(serves_tasks), tend_sockets(serves_tasks),
                may_be_awaited ? time_to_begin_waiting : Duration{1h}});
  const bool has_flushed = commands_.flush();
  if (reports_.has_input() || reports_.placer().has_work() || tasks_.has_due()) return {};
  if (!has_flushed) return full_ring_pause;
  return tasks_.empty() ? until_pair_tick : std::min(until_pair_tick, until_task_tick);
}

/// Each idle task gets a tick now and then. Many get theirs in slices with pauses between them, so
/// that ticks take a bounded share of the time.
Duration BackgroundWork::tend_tasks(Lock& held) {
  constexpr Duration task_tick = 50ms;
  constexpr Duration pause = 2ms;
  const bool ticks = !tasks_.empty() && Clock::now() >= next_task_tick_;
  if (ticks) {
    if (ticks_owed_ == 0) ticks_owed_ = tasks_.idle_count();
    const std::size_t slice = std::min(ticks_owed_, ProgressEngine::task_batch);
    tasks_.wake_idle(slice);
    ticks_owed_ = std::min(ticks_owed_ - slice, tasks_.idle_count());
  }
  progress_.advance_due_tasks(held, &step_thread_);
  const Duration interval = ticks_owed_ > 0 ? pause : task_tick;
  if (ticks) next_task_tick_ = Clock::now() + interval;
  return interval;
}

/// It stops after a while, so that a flood starves neither the tasks nor the application's threads.
void BackgroundWork::drain(Lock& held) {
  constexpr int most_batches = 256;
  for (int batch = 0; batch < most_batches; ++batch) {
    if (reports_.has_input()) {
      reports_.read(Caller::progress_thread);
      progress_.publish_news();
    } else if (!reports_.placer().has_work() &&
               !progress_.read_sockets(Caller::progress_thread, Clock::now())) {
      return;
    }
    if (!reports_.placer().has_work()) continue;
    reports_.place_next(held);
    // A thread may have found the ring empty meanwhile, and gone to sleep.
    progress_.publish_news();
    progress_.wake_sleepers();
  }
}

Duration BackgroundWork::tend_pair_rings(bool serves_tasks) {
  if (reports_.pairs() == nullptr || !reports_.pairs()->receiver().is_ticking()) return 1h;
  core::PairReceiver& receiver = reports_.pairs()->receiver();
  const Instant now = Clock::now();
  if (now >= next_pair_tick_) {
    next_pair_tick_ = ProgressThread::next_tick(now);
    reports_.call(&core::PairReceiver::tick, now);
    if (reports_.pairs() == nullptr || !receiver.is_ticking()) return 1h;
  }
  const bool may_sleep = !serves_tasks || reports_.is_starved() || receiver.try_to_arm();
  return may_sleep ? next_pair_tick_ - now : Duration{};
}

Duration BackgroundWork::tend_sockets(bool serves_tasks) {
  if (!reports_.sockets().is_in_use()) return 1h;
  const Instant now = Clock::now();
  reports_.answer_directly();
  if (now >= next_socket_tick_) {
    next_socket_tick_ = ProgressThread::next_tick(now);
    reports_.call(&core::DirectConnections::tick);
  }
  if (reports_.direct() == nullptr ||
      (!reports_.direct()->is_ticking() && reports_.sockets().is_watched())) {
    reports_.sockets().end_use();
    return 1h;
  }
  if (reports_.direct()->has_unread() && !reports_.is_starved()) return {};
  if (!serves_tasks) return next_socket_tick_ - now;
  return progress_.prepare_sockets_for(next_socket_tick_ - now, false);
}

}  // namespace orrery::rank
