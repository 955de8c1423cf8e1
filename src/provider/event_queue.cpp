#include "provider/event_queue.hpp"

#include "provider/errors.hpp"

namespace orrery::provider {

EventQueue::EventQueue(Fabric& fabric, void* context) : Object(context), fabric_(fabric) {
  static fi_ops_eq operations{
      .size = sizeof(operations),
      .read = method<&EventQueue::read>,
      .readerr = [](auto...) -> ssize_t { return -FI_EAGAIN; },
      .write = method<&EventQueue::write>,
      .sread = method<&EventQueue::read_blocking>,
      .strerror = [](fid_eq*, auto... rest) { return describe_error(rest...); }};
  ops = &operations;
}

ssize_t EventQueue::read(std::uint32_t* kind, void* buffer, std::size_t length,
                         std::uint64_t flags) {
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

ssize_t EventQueue::read_blocking(std::uint32_t* kind, void* buffer, std::size_t length,
                                  int timeout, std::uint64_t flags) {
  ssize_t result = 0;
  poll_until(timeout, [&] { return (result = read(kind, buffer, length, flags)) != -FI_EAGAIN; });
  return result;
}

ssize_t EventQueue::write(std::uint32_t kind, const void* data, std::size_t length,
                          std::uint64_t /*flags*/) {
  const auto* bytes = static_cast<const std::byte*>(data);
  const std::lock_guard held(mutex_);
  events_.push_back({kind, {bytes, bytes + length}});
  return static_cast<ssize_t>(length);
}

}  // namespace orrery::provider
