// Datagrams that prove their sender holds the secret. Each starts with its wire version and a
// proof, alike in every version, so that versions can refuse each other aloud.
#pragma once

#include <functional>

#include "base/secret.hpp"
#include "base/time.hpp"
#include "os/socket.hpp"

namespace orrery::os {

class Datagrams {
 public:
  static constexpr std::size_t length_limit = 1200;
  /// In one call, so that a stranger's flood can't keep the caller from all else.
  static constexpr std::size_t receive_limit = 4096;

  Datagrams(Descriptor socket, const Secret& secret, std::uint32_t version = wire::version)
      : socket_(std::move(socket)), secret_(secret), version_(version) {}

  /// A datagram that the socket has no room for leaves from another port.
  void send(const wire::NetworkAddress& address, ByteView datagram) const;
  /// Passes on those of this version with a valid proof, and returns the version of one that had a
  /// valid proof and was refused. It reads all that wait: a busy agent comes by seldom, and beats
  /// left for next time would draw further challenges until the leases ran out. But once `until`
  /// has passed, it ends with the batch that it is in.
  std::optional<std::uint32_t> receive(const std::function<void(ByteView)>& accept,
                                       Instant until = Instant::max()) const;

  /// From now on, datagrams whose byte at `mark` is not 0 arrive there instead, so that they can be
  /// read without being waited for. Where the kernel can't do that, nothing changes.
  [[nodiscard]] Datagrams siding(std::uint32_t mark) const;

  [[nodiscard]] const Descriptor& socket() const { return socket_; }

 private:
  bool receive_batch(const std::function<void(ByteView)>& accept,
                     std::optional<std::uint32_t>& refused) const;

  Descriptor socket_;
  Secret secret_;
  std::uint32_t version_;
};

}  // namespace orrery::os
