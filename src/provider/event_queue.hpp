#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "provider/blocking.hpp"
#include "provider/fabric.hpp"

namespace orrery::provider {

/// Every control call finishes before it returns, so the only events are the application's own.
class EventQueue : public Object<EventQueue, fid_eq, FI_CLASS_EQ> {
 public:
  EventQueue(Fabric& fabric, void* context);

 private:
  struct Event {
    std::uint32_t kind;
    std::vector<std::byte> bytes;
  };

  ssize_t read(std::uint32_t* kind, void* buffer, std::size_t length, std::uint64_t flags);
  ssize_t read_blocking(std::uint32_t* kind, void* buffer, std::size_t length, int timeout,
                        std::uint64_t flags);
  ssize_t write(std::uint32_t kind, const void* data, std::size_t length, std::uint64_t flags);

  Dependency<Fabric> fabric_;
  std::mutex mutex_;
  std::deque<Event> events_;
};

}  // namespace orrery::provider
