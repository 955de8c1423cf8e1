// Waiting for descriptors, and waking a thread that waits.
#pragma once

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <array>

#include "base/descriptor.hpp"
#include "base/invariant.hpp"
#include "base/time.hpp"

namespace orrery::os {

enum class Source : std::uint8_t {
  owner,
  doorbell,
  rank_listener,
  applicant,
  session,
  session_doorbell,
  datagrams,
  stream_listener,
  greeter,
  knock,
  control,
  reply,
  metrics,
  lanes,
  lane,
};

/// Events carry a number rather than a pointer, so one that outlives its object is harmless.
struct Token {
  Source source;
  std::uint64_t number = 0;

  [[nodiscard]] std::uint64_t packed() const {
    return number << 8 | static_cast<std::uint8_t>(source);
  }
  static Token of(const epoll_event& event) {
    return {static_cast<Source>(event.data.u64 & 0xff), event.data.u64 >> 8};
  }
};

class Poller {
 public:
  Poller() : epoll_(::epoll_create1(EPOLL_CLOEXEC)) { ORRERY_INVARIANT(epoll_); }

  /// Starts watching, or changes what for.
  void watch(const Descriptor& file, std::uint32_t events, Token token) const {
    epoll_event event{events, {.u64 = token.packed()}};
    if (::epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, file.get(), &event) != 0) {
      ::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, file.get(), &event);
    }
  }
  /// Closing is enough only for a descriptor that no other process has a copy of.
  void ignore(const Descriptor& file) const {
    ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, file.get(), nullptr);
  }

  /// The patience is rounded up to milliseconds.
  std::span<epoll_event> wait(std::span<epoll_event> events, Duration patience) const {
    const int count = ::epoll_wait(epoll_.get(), events.data(), static_cast<int>(events.size()),
                                   in_milliseconds(patience));
    return events.first(count > 0 ? count : 0);
  }

  /// Waits to the microsecond, and throws the events away.
  void await(Duration patience) const {
    pollfd watched{epoll_.get(), POLLIN, 0};
    const timespec limit{patience / 1s, patience % 1s / 1ns};
    std::array<epoll_event, 64> events;
    if (::ppoll(&watched, 1, &limit, nullptr) > 0) wait(events, 0ns);
  }

  /// Waits as `wait` does, but takes no event. A ring of `doorbell` ends it too, and is silenced.
  void await_unless_rung(const Descriptor& doorbell, Duration patience) const {
    std::array watched{pollfd{epoll_.get(), POLLIN, 0}, pollfd{doorbell.get(), POLLIN, 0}};
    ::poll(watched.data(), watched.size(), in_milliseconds(patience));
    if (eventfd_t rings = 0; watched[1].revents != 0) ::eventfd_read(doorbell.get(), &rings);
  }

  /// Readable while `wait` would return something.
  [[nodiscard]] const Descriptor& descriptor() const { return epoll_; }

 private:
  static int in_milliseconds(Duration patience) {
    return static_cast<int>(
        std::chrono::ceil<std::chrono::milliseconds>(std::max(patience, 0ns)).count());
  }

  Descriptor epoll_;
};

/// Watch it edge-triggered, and it never has to be read.
inline Descriptor make_doorbell() {
  return Descriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
}

inline void ring(const Descriptor& doorbell) {
  ::eventfd_write(doorbell.get(), 1);
}

}  // namespace orrery::os
