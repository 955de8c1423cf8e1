// The connections that an agent closes to free their descriptors, until there is something to send.
//
// That is a reset which neither end mends at once. The last frame tells the other end so. If that
// one misses it, or has sent something meanwhile, it makes a new connection as after any reset.
#include <algorithm>

#include "core/link/links.hpp"

namespace orrery::core {
namespace {

/// Of those that are up. It makes room for callers, of which the engine knows nothing yet.
constexpr std::size_t one_parked_in = 8;

}  // namespace

void Links::park_idle_links() {
  std::vector<std::tuple<bool, Instant, Machine*>> idle;
  std::size_t waiting = 0;
  for (Machine* machine : directory_.met()) {
    Link& link = machine->link;
    if (link.wanted() && !link.is_connected_or_parked()) {
      // Its dial has just failed, and is repeated at once. Later posts would otherwise take the
      // descriptors before the next tick, and could do so again and again.
      link.prompt_redials_left = std::max<std::uint8_t>(link.prompt_redials_left, 1);
      ++waiting;
    }
    if (link.connection != ConnectionState::up || !may_be_parked(*machine)) continue;
    // The other end gets a round trip and a tick to send what it has wanted the connection for.
    const Duration age = environment_.now - link.connected_at;
    if (age < tick_interval + machine->lease.round_trip() || link.probe.is_under_way ||
        !link.stream.unsent().empty() ||
        environment_.network.carried_in_stream(machine->id).has_undelivered)
      continue;
    // A link that is awaited is soon probed, which takes a connection again.
    idle.emplace_back(observer_.is_awaited(*machine), link.connected_at, machine);
  }
  std::ranges::stable_sort(idle, {}, [](const auto& entry) {
    return std::pair(std::get<bool>(entry), std::get<Instant>(entry));
  });
  const std::size_t wanted =
      2 +
      std::max<std::size_t>(waiting, environment_.statistics.connected_machines / one_parked_in);
  idle.resize(std::min(idle.size(), wanted));
  for (const auto& entry : idle) {
    Machine& machine = *std::get<Machine*>(entry);
    Link& link = machine.link;
    link.acknowledgement = Urgency::awaited;
    write_acknowledgement(link, link.connection_mark());
    link.stream.mark_sent(environment_.network.transmit(machine.id, link.stream.unsent()));
    park(machine);
  }
}

void Links::follow_parking(Machine& machine, std::uint16_t connection_mark) {
  if (connection_mark == machine.link.connection_mark() && may_be_parked(machine)) park(machine);
}

void Links::unpark(Machine& machine) {
  if (machine.link.connection != ConnectionState::parked) return;
  machine.link.connection = ConnectionState::none;
  connect(machine);
}

bool Links::may_be_parked(const Machine& machine) const {
  const Link& link = machine.link;
  return !directory_.is_self(machine) && link.state == LinkState::open && !link.is_timed() &&
         !link.stream.awaits_acknowledgement() && !observer_.has_transfers_from(machine);
}

void Links::park(Machine& machine) {
  disconnect(machine);
  machine.link.connection = ConnectionState::parked;
  machine.link.probe = {};
  machine.link.black_hole = {};
  machine.link.acknowledgement = Urgency::none;
}

}  // namespace orrery::core
