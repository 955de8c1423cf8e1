#include "net/tcp/udp_port.hpp"

#include "base/error_deadline.hpp"
#include "os/multicast.hpp"
#include "os/warnings.hpp"
#include "wire/heartbeats.hpp"

namespace orrery::net {

static_assert(wire::heartbeat_limit <= os::Datagrams::length_limit);
static_assert(sizeof(wire::CardProbe) <= offsetof(wire::Heartbeat, unhurried));

UdpPort::UdpPort(os::AgentSockets& sockets, const Secret& secret, const wire::AgentId& self) {
  urgent_.emplace_back(std::move(sockets.datagrams), secret);
  for (os::AgentSockets& card : sockets.further)
    urgent_.emplace_back(std::move(card.datagrams), secret);
  for (const os::Datagrams& card : urgent_)
    unhurried_.push_back(card.siding(offsetof(wire::Heartbeat, unhurried)));
  if (!self.rejoined()) return;
  if (auto group = os::MulticastGroup::join(self.job, self.address)) {
    group_.emplace(std::move(group->socket), secret);
    group_address_ = group->address;
  } else {
    os::warn(group.error() + "; only live agents can introduce other machines that rejoin");
  }
}

std::vector<const Descriptor*> UdpPort::sockets() const {
  std::vector<const Descriptor*> all(urgent_.size());
  std::ranges::transform(urgent_, all.begin(), [](const auto& card) { return &card.socket(); });
  return all;
}

void UdpPort::receive_all(Instant round, Accept accept) {
  // In a flood, the heartbeats' turn among hundreds of ready connections would come too seldom.
  receive(urgent_, round, accept);
  receive(unhurried_, round, accept);
  if (group_) group_->receive([&](ByteView bytes) { accept(0, bytes); });
}

/// If a pause has come since the clock was read for this `round`, the timers must run first.
void UdpPort::receive(const std::vector<os::Datagrams>& from, Instant round, Accept accept) {
  constexpr TimeLimit oldest_round = at_most(500ms);
  const auto is_stale = [&] { return Clock::now() - round >= oldest_round; };
  // On a crowded host they may come as fast as they are read, and the ranks must get their pulse.
  constexpr TimeLimit longest_visit = at_most(100ms);
  std::optional<std::uint32_t> refused;
  for (std::size_t card = 0; card < from.size() && !is_stale(); ++card) {
    const auto accept_if_fresh = [&](ByteView bytes) {
      if (!is_stale()) accept(card, bytes);
    };
    if (const auto other = from[card].receive(accept_if_fresh, Clock::now() + longest_visit))
      refused = other;
  }
  if (!refused || std::exchange(warned_of_version_, true)) return;
  os::warn(
      fmt::format("refusing an agent that speaks wire version {}, as this one speaks {}; "
                  "install the same Orrery on every machine",
                  *refused, wire::version));
}

}  // namespace orrery::net
