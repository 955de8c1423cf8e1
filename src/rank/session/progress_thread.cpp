#include "rank/session/progress_thread.hpp"

#include "base/threads.hpp"

namespace orrery::rank {

Outcome<> ProgressThread::start(std::function<void()> take_reports) {
  return thread_.start("orrery-progress", [this, take_reports = std::move(take_reports)] {
    ask_for_short_time_slices(copying_time_slice);
    while (!stopping_) {
      ipc::sleep_on(channel_.progress_wanted, 0, 1h);
      channel_.progress_wanted.exchange(0);
      take_reports();
    }
  });
}

void ProgressThread::stop() {
  if (!thread_.started()) return;
  stopping_ = true;
  channel_.call_progress_thread();
  thread_.join();
}

}  // namespace orrery::rank
