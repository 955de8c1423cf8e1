#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "provider/blocking.hpp"
#include "provider/errors.hpp"
#include "provider/fabric.hpp"

namespace orrery::provider {

/// Every control call finishes before it returns, so the only events are the application's own.
class EventQueue : public Object<EventQueue, fid_eq, FI_CLASS_EQ> {
 public:
  EventQueue(Fabric& fabric, void* context) : Object(context), fabric_(fabric) {
    static fi_ops_eq operations{
        .size = sizeof(operations),
        .read = method<&EventQueue::read>,
        .readerr = [](auto...) -> ssize_t { return -FI_EAGAIN; },
        .write = method<&EventQueue::write>,
        .sread = method<&EventQueue::read_blocking>,
        .strerror = [](fid_eq*, auto... rest) { return describe_error(rest...); }};
    ops = &operations;
  }

 private:
  struct Event {
    std::uint32_t kind;
    std::vector<std::byte> bytes;
  };

  ssize_t read(std::uint32_t* kind, void* buffer, std::size_t length, std::uint64_t flags) {
    const std::lock_guard held(mutex_);
    if (events_.empty()) return -FI_EAGAIN;
    const Event& event = events_.front();
    if (event.bytes.size() > length) return -FI_ETOOSMALL;
    *kind = event.kind;
    std::ranges::copy(event.bytes, static_cast<std::byte*>(buffer));
    const ssize_t copied = std::ssize(event.bytes);
    if ((flags & FI_PEEK) == 0) events_.pop_front();
    return copied;
  }

  ssize_t read_blocking(std::uint32_t* kind, void* buffer, std::size_t length, int timeout,
                        std::uint64_t flags) {
    ssize_t result = 0;
    poll_until(timeout, [&] { return (result = read(kind, buffer, length, flags)) != -FI_EAGAIN; });
    return result;
  }

  ssize_t write(std::uint32_t kind, const void* data, std::size_t length, std::uint64_t /*flags*/) {
    const auto* bytes = static_cast<const std::byte*>(data);
    const std::lock_guard held(mutex_);
    events_.push_back({kind, {bytes, bytes + length}});
    return static_cast<ssize_t>(length);
  }

  Dependency<Fabric> fabric_;
  std::mutex mutex_;
  std::deque<Event> events_;
};

}  // namespace orrery::provider
