// The sockets of an endpoint's direct connections.
//
//                something is sent or arrives
//   dormant ------------------------------------> in use: waiting threads and the ticks poll
//      ^---------------- idle for a while ------------+
//
// A thread of the library sleeps on a futex, which no socket can wake. So it first arms the set,
// and the watchdog then passes the next arrival on. A dormant set is always armed.
#pragma once

#include "base/descriptor.hpp"
#include "core/bypass/direct_host.hpp"
#include "ipc/channel.hpp"

namespace orrery::rank {

/// It takes no descriptor before its first socket. It is used under the session's lock, except for
/// `is_in_use` and the watchdog's calls.
class SocketSet final : public core::DirectSockets {
 public:
  /// `agent` is the socket to the present agent.
  SocketSet(ipc::Channel& channel, const Descriptor& agent) : channel_(channel), agent_(agent) {}

  bool open(const wire::DirectNotice& notice) override;
  void close(std::size_t place) override;
  std::optional<std::size_t> send(std::size_t place, ByteView head, ByteView tail) override;
  std::optional<std::size_t> receive(std::size_t place, ByteSpan room) override;
  bool is_behind(std::size_t place) override;
  core::DirectPlaces take_arrivals() override;
  void close_all();

  [[nodiscard]] bool is_in_use() const { return is_in_use_.load(std::memory_order_relaxed); }
  void begin_use() { is_in_use_ = true; }
  /// The watchdog comes by within a pulse of the first socket. Until then, arming has no effect.
  [[nodiscard]] bool is_watched() const { return is_watched_; }
  void end_use();
  void arm() const;

  // For the watchdog.
  /// The result is readable once something has arrived in an armed set. It is -1 before the first
  /// socket.
  int begin_watch() {
    const int alarm = alarm_number_;
    is_watched_ = alarm >= 0;
    return alarm;
  }
  void pass_alarm_on();

 private:
  bool start();

  std::atomic<bool> is_in_use_ = false;
  ipc::Channel& channel_;
  const Descriptor& agent_;
  std::array<Descriptor, wire::direct_limit> sockets_;
  Descriptor arrivals_;  ///< An epoll instance with the sockets.
  Descriptor alarm_;     ///< Another, which watches that one while it is armed.
  std::atomic<int> alarm_number_ = -1;
  std::atomic<bool> is_watched_ = false;
};

}  // namespace orrery::rank
