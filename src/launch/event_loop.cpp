#include "launch/event_loop.hpp"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>

namespace orrery::launch {
namespace {

constexpr int events_per_turn = 64;

}  // namespace

EventLoop::EventLoop() : poller_(::epoll_create1(EPOLL_CLOEXEC)) {
  if (poller_) doorbell_ = Descriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  watch(doorbell_, [this] { run_posted(); });
}

void EventLoop::control(int operation, const Descriptor& target, unsigned events) {
  epoll_event event{.events = events, .data = {.fd = target.get()}};
  if (health_ && (!target || ::epoll_ctl(poller_.get(), operation, target.get(), &event) != 0)) {
    health_ = system_failure("wait for events");
  }
}

void EventLoop::watch(const Descriptor& descriptor, Action action) {
  control(EPOLL_CTL_ADD, descriptor, EPOLLIN);
  watchers_[descriptor.get()] = std::move(action);
}

void EventLoop::watch_writability(const Descriptor& descriptor, bool wanted) {
  control(EPOLL_CTL_MOD, descriptor, wanted ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

void EventLoop::forget(const Descriptor& descriptor) {
  if (watchers_.erase(descriptor.get()) != 0) control(EPOLL_CTL_DEL, descriptor, 0);
}

void EventLoop::after(Duration delay, Action action) {
  timers_.emplace(Clock::now() + delay, std::move(action));
}

void EventLoop::post(Action action) {
  const std::scoped_lock lock(posted_mutex_);
  posted_.push_back(std::move(action));
  ::eventfd_write(doorbell_.get(), 1);
}

Outcome<> EventLoop::run_until(const std::function<bool()>& done) {
  while (health_ && !done()) {
    std::array<epoll_event, events_per_turn> events{};
    const int count =
        ::epoll_wait(poller_.get(), events.data(), events_per_turn, patience_milliseconds());
    for (int index = 0; index < count; ++index) {
      const auto watcher = watchers_.find(events[index].data.fd);
      // A copy, because an action may forget its own descriptor.
      if (watcher != watchers_.end()) Action(watcher->second)();
    }
    run_due_timers();
  }
  return health_;
}

int EventLoop::patience_milliseconds() const {
  if (timers_.empty()) return -1;
  const auto left = std::clamp<Duration>(timers_.begin()->first - Clock::now(), 0s, 1h);
  return static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(left).count());
}

void EventLoop::run_due_timers() {
  while (!timers_.empty() && timers_.begin()->first <= Clock::now()) {
    timers_.extract(timers_.begin()).mapped()();
  }
}

void EventLoop::run_posted() {
  std::unique_lock lock(posted_mutex_);
  eventfd_t rings = 0;
  ::eventfd_read(doorbell_.get(), &rings);
  const std::vector<Action> actions = std::exchange(posted_, {});
  lock.unlock();
  for (const Action& action : actions) action();
}

}  // namespace orrery::launch
