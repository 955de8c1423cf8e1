// The addresses of an agent that has several network cards.
#pragma once

#include <algorithm>
#include <span>

#include "wire/identity.hpp"

namespace orrery::wire {

/// In the order of `--listen`, and all with one port. The first is that of the agent id.
struct Cards {
  static constexpr std::size_t limit = 4;

  Cards() = default;
  Cards(const NetworkAddress& only) : addresses{only} {}  // NOLINT(google-explicit-constructor)

  [[nodiscard]] std::size_t size() const { return std::min<std::size_t>(1 + further, limit); }
  [[nodiscard]] NetworkAddress first() const { return addresses.front(); }
  [[nodiscard]] std::span<const NetworkAddress> all() const { return {addresses.data(), size()}; }
  [[nodiscard]] Cards at_port(std::uint16_t port) const {
    Cards moved = *this;
    for (NetworkAddress& address : moved.addresses) address.port = port;
    return moved;
  }

  std::array<NetworkAddress, limit> addresses{};
  std::uint16_t further = 0;
};

/// A datagram that tries one pair of cards. It is shorter than a Heartbeat.
struct CardProbe {
  Cards sender;
  std::uint8_t is_answer = 0;
  std::uint8_t has_stalled = 0;  ///< Not 0 if the path has lately passed probes but no payload.
};

}  // namespace orrery::wire
