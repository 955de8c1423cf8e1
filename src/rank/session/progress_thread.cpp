#include "rank/session/progress_thread.hpp"

#include "base/threads.hpp"
#include "core/bypass/pair_receiver.hpp"

namespace orrery::rank {

Instant ProgressThread::next_tick(Instant now) {
  constexpr Duration interval = core::PairReceiver::tick_interval;
  return Instant{(now.time_since_epoch() + interval * 3 / 2) / interval * interval};
}

Outcome<> ProgressThread::start(std::function<Duration(bool)> work) {
  const auto body = [this, work = std::move(work)] {
    ask_for_short_time_slices(copying_time_slice);
    bool was_called = false;
    for (Duration pause = 1h; !stopping_; pause = work(was_called)) {
      if (pause > 0ns) ipc::sleep_on(channel_.progress_wanted, 0, pause);
      was_called = channel_.progress_wanted.exchange(0) != 0 || pause <= 0ns;
    }
  };
  return thread_.start("orrery-progress", body, stack_bytes);
}

void ProgressThread::stop() {
  if (!thread_.started()) return;
  stopping_ = true;
  channel_.call_progress_thread();
  thread_.join();
}

}  // namespace orrery::rank
