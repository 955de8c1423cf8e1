#include "rank/progress_thread.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include "base/threads.hpp"

namespace orrery::rank {

Outcome<> ProgressThread::start(Work work) {
  return thread_.start("orrery-progress", [this, work = std::move(work)] { run(work); });
}

void ProgressThread::stop() {
  if (!thread_.started()) return;
  stopping_ = true;
  page_.ring();
  thread_.join();
}

void ProgressThread::run(const Work& work) {
  page_.tie_to_this_thread();
  ask_for_short_time_slices(copying_time_slice);
  pollfd doorbell{page_.doorbell().get(), POLLIN};
  for (bool rung = false; !stopping_;) {
    const int timeout = work(rung) ? -1 : static_cast<int>(interval / 1ms);
    eventfd_t rings = 0;
    rung = ::poll(&doorbell, 1, timeout) > 0 && ::eventfd_read(doorbell.fd, &rings) == 0;
  }
}

}  // namespace orrery::rank
