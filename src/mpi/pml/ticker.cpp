#include "mpi/pml/ticker.hpp"

#include "mpi/open_mpi.hpp"

// This needs the configuration that the header above has brought in.
extern "C" {
#include <opal/runtime/opal_progress_threads.h>
}

namespace orrery::mpi::pml {

Ticker::Ticker(std::chrono::milliseconds interval, bool may_start_thread,
               std::function<void()> tick)
    : tick_(std::move(tick)) {
  const auto body = [this, interval] { run(interval); };
  if (may_start_thread && thread_.start("orrery-relay", body, mebibyte)) return;
  const auto on_timer = [](evutil_socket_t, short, void* self) {
    static_cast<Ticker*>(self)->tick_();
  };
  timer_ = std::make_unique<event>();
  event_assign(timer_.get(), opal_progress_thread_init(nullptr), -1, EV_PERSIST, on_timer, this);
  const timeval period{.tv_usec = std::chrono::microseconds(interval).count()};
  event_add(timer_.get(), &period);
}

Ticker::~Ticker() {
  if (timer_) {
    event_del(timer_.get());
    opal_progress_thread_finalize(nullptr);
    return;
  }
  std::unique_lock held(mutex_);
  is_stopping_ = true;
  held.unlock();
  stop_.notify_one();
  thread_.join();
}

void Ticker::run(std::chrono::milliseconds interval) {
  std::unique_lock held(mutex_);
  while (!stop_.wait_for(held, interval, [&] { return is_stopping_; })) tick_();
}

}  // namespace orrery::mpi::pml
