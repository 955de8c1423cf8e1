#include "sim/world/threads.hpp"

#include "sim/world/library.hpp"

namespace orrery::sim {
namespace {

using Status = wire::RankStatus;

constexpr Duration tick = 10ms;
constexpr Duration longest_spin = 1ms;

}  // namespace

Threads::Threads(Timeline& timeline, const RankShape& shape, Library& library)
    : timeline_(timeline), shape_(shape), library_(library) {
  status_.thread = 1;
  announce(Status::progress_thread_asleep, true);
  if (shape_.always_polls) become(Application::polling);
}

void Threads::note_call() {
  if (!shape_.always_polls) return choose_what_to_do();
  poll();
}

void Threads::note_work() {
  if (!library_.busy() || (status_.sleep & Status::progress_thread_asleep) == 0) return;
  announce(Status::progress_thread_asleep, false);
  ring_doorbell();
}

void Threads::note_news() {
  has_news_ = true;
  wake_waiter();
}

void Threads::note_write() {
  if (application_ != Application::polling || !library_.has_work_for_a_poller()) return;
  if (std::exchange(poll_scheduled_, true)) return;
  after(library_.take_copying_time(), [this] {
    poll_scheduled_ = false;
    poll();
  });
}

void Threads::wake_waiter() {
  if (application_ != Application::asleep) return;
  after(wake_delay(), [this, turn = application_turn_] {
    if (turn == application_turn_) choose_what_to_do();
  });
}

void Threads::ring_doorbell() {
  if (!std::exchange(rung_, true) && !copying_) run_progress_thread_after(wake_delay());
}

void Threads::choose_what_to_do() {
  if (timeline_.random.percent(shape_.computing)) return become(Application::computing);
  become(Application::polling);
  note_write();
  after(timeline_.random.up_to(longest_spin), [this, turn = application_turn_] {
    if (turn == application_turn_) fall_asleep();
  });
}

void Threads::become(Application next) {
  ++application_turn_;
  if (application_ == Application::asleep) announce(Status::waiter_asleep, false);
  if (next == Application::asleep) announce(Status::waiter_asleep, true);
  status_.waiters = next == Application::computing ? 0 : 1;
  application_ = next;
}

void Threads::poll() {
  if (application_ != Application::polling || !library_.has_work_for_a_poller()) return;
  library_.drain();
  note_write();
}

void Threads::fall_asleep() {
  become(Application::asleep);
  library_.drain();
  library_.hurry_receivers();
  if (library_.has_bytes_to_copy()) wake_waiter();
}

void Threads::run_progress_thread_after(Duration delay) {
  after(delay, [this, turn = ++progress_turn_] {
    if (turn == progress_turn_) run_progress_thread();
  });
}

void Threads::run_progress_thread() {
  announce(Status::progress_thread_asleep, false);
  finish_background_work(std::exchange(rung_, false) || library_.has_records() || has_news_);
}

void Threads::finish_background_work(bool had_traffic) {
  copying_ = true;
  library_.drain();
  if (library_.has_bytes_to_copy())
    return after(library_.take_copying_time(), [=, this] { finish_background_work(had_traffic); });
  copying_ = has_news_ = false;
  if (rung_) return run_progress_thread_after(0ns);
  if (had_traffic || library_.busy() || library_.has_records())
    return run_progress_thread_after(tick + wake_delay());
  announce(Status::progress_thread_asleep, true);
}

void Threads::announce(std::uint32_t sleeper, bool asleep) {
  const std::uint32_t next = status_.sleep + Status::sleep_step;
  status_.sleep = asleep ? next | sleeper : next & ~sleeper;
}

void Threads::after(Duration delay, Action step) {
  timeline_.after(delay, [this, step = std::move(step)] {
    if (library_.runs()) return library_.when_running(step);
    // The threads of a process that runs again start in any order.
    library_.when_running([this, step] { after(wake_delay(), step); });
  });
}

}  // namespace orrery::sim
