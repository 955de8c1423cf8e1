#include "net/tcp/udp_port.hpp"

#include "base/error_deadline.hpp"
#include "os/warnings.hpp"
#include "wire/heartbeats.hpp"

namespace orrery::net {

static_assert(wire::heartbeat_limit <= os::Datagrams::length_limit);

UdpPort::UdpPort(Descriptor socket, const Secret& secret, const wire::AgentId& self)
    : urgent_(std::move(socket), secret),
      unhurried_(urgent_.siding(offsetof(wire::Heartbeat, unhurried))),
      discovery_(self, secret) {}

void UdpPort::receive_all(Instant round, Accept accept) {
  // In a flood, the heartbeats' turn among hundreds of ready connections would come too seldom.
  receive(urgent_, round, accept);
  receive(unhurried_, round, accept);
  discovery_.receive(accept);
}

/// If a pause has come since the clock was read for this `round`, the timers must run first.
void UdpPort::receive(const os::Datagrams& from, Instant round, Accept accept) {
  constexpr TimeLimit oldest_round = at_most(500ms);
  const auto is_stale = [&] { return Clock::now() - round >= oldest_round; };
  if (is_stale()) return;
  const auto accept_if_fresh = [&](ByteView bytes) {
    if (!is_stale()) accept(bytes);
  };
  // On a crowded host they may come as fast as they are read, and the ranks must get their pulse.
  constexpr TimeLimit longest_visit = at_most(100ms);
  const auto refused = from.receive(accept_if_fresh, Clock::now() + longest_visit);
  if (!refused || std::exchange(warned_of_version_, true)) return;
  os::warn(
      fmt::format("refusing an agent that speaks wire version {}, as this one speaks {}; "
                  "install the same Orrery on every machine",
                  *refused, wire::version));
}

}  // namespace orrery::net
