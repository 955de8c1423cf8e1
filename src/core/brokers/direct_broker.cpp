// How a direct connection is opened and closed.
#include "core/brokers/direct_broker.hpp"

#include "base/checksum.hpp"

namespace orrery::core {
namespace {

using wire::DirectEvent;
using wire::DirectStep;

constexpr std::uint64_t most_capacity = 256 * kibibyte;
constexpr std::uint32_t ticks_to_connect = 2s / tick_interval.usual();
constexpr std::uint32_t ticks_until_idle = 10s / tick_interval.usual();
/// A connection's id must fit into a DirectNumber's sequence.
constexpr std::uint32_t most_offers = (1U << 30) - 1;

std::uint32_t seed_for(std::uint32_t connection, Incarnation writer, Incarnation reader) {
  return checksum(bytes_of(reader), checksum(bytes_of(writer), connection));
}

}  // namespace

bool DirectBroker::execute(Endpoint& endpoint, const wire::DirectCommand& command) {
  if (command.request == wire::DirectRequest::connect) {
    offer(endpoint, command.peer);
    return true;
  }
  Connection* connection = find_in_place(endpoint, command.place);
  if (command.request != wire::DirectRequest::closed || connection == nullptr) return false;
  close(*connection);
  vacate(*connection);
  return true;
}

bool DirectBroker::receive(Machine& machine, const wire::DirectFrame& frame) {
  if (frame.step > DirectStep::fence || frame.count >= wire::DirectMark::sealed) return false;
  if (frame.step == DirectStep::offer) return receive_offer(machine, frame);
  Connection* connection = find(machine.id, frame.connection);
  // A roster may repeat a fence, or bring one for an offer that was lost with the last epoch.
  if (connection == nullptr) return true;
  if (frame.step == DirectStep::message) {
    machine.link.next_number = {frame.connection, frame.count};
  } else if (frame.step == DirectStep::close || frame.step == DirectStep::died) {
    receive_closing(*connection, frame);
  } else if (frame.step == DirectStep::fence) {
    close(*connection);
    discard_after(*connection, frame.count);
    note_fence(*connection);
  } else if (connection->state == State::offered) {
    connection->state = State::dialling;
    wire::Greeting greeting = links_.greeting_for(machine, wire::Purpose::direct);
    greeting.hello = {.connection = connection->id};
    environment_.network.dial_directly(machine.id, greeting);
  }
  return true;
}

void DirectBroker::connected(wire::MachineId machine, std::uint32_t id, HandOver hand_over) {
  Connection* connection = find(machine, id);
  if (connection == nullptr || connection->state != State::dialling) return;
  if (!hand_over(*connection->endpoint->session, ++last_serial_)) return close(*connection);
  connection->state = State::open;
  connection->kept =
      environment_.host.kept_sends_of(*connection->endpoint->session, *connection->place);
  connection->kept->reset();
  schedule_check();
  const Incarnation own = directory_.find(connection->endpoint->id)->incarnation;
  notify(*connection, {.event = DirectEvent::opened,
                       .peer = connection->peer,
                       .capacity = static_cast<std::uint32_t>(2 * capacity()),
                       .incarnation = connection->incarnation,
                       .serial = last_serial_,
                       .round_trip = std::min(parts_.sender.round_trip_to(directory_[machine]),
                                              Duration{long_round_trip}),
                       .connection = id,
                       .outgoing_seed = seed_for(id, own, connection->incarnation),
                       .incoming_seed = seed_for(id, connection->incarnation, own)});
}

void DirectBroker::tick() {
  for (auto entry = connections_.begin(); entry != connections_.end();) {
    Connection& connection = entry->second;
    connection.state == State::closed ? try_to_fence(connection) : watch(connection);
    const Stream& stream = directory_[connection.peer.machine].link.stream;
    if (connection.place || !connection.peer_has_fenced ||
        connection.fence_end.value_or(UINT64_MAX) > stream.acknowledged()) {
      ++entry;
      continue;
    }
    if (connection.endpoint != nullptr)
      std::erase(owned_[connection.endpoint->id.slot], &connection);
    entry = connections_.erase(entry);
  }
}

bool DirectBroker::has_open_connection_to(const Machine& machine) const {
  return std::ranges::count(connections_to(connections_, machine), State::open,
                            &Connection::state) > 0;
}

void DirectBroker::offer(Endpoint& endpoint, wire::PeerId peer) {
  if (offers_ == most_offers || !may_connect(endpoint, peer)) return;
  Connection& connection = add(2 * ++offers_ + is_lower_than(directory_[peer.machine]), peer);
  seat(connection, endpoint);
  tell(connection, {.step = DirectStep::offer,
                    .source = endpoint.id.slot,
                    .target = peer.slot,
                    .life = directory_.find(peer)->life});
}

/// If two offers cross, that of the agent with the lower incarnation stands.
bool DirectBroker::receive_offer(Machine& machine, const wire::DirectFrame& frame) {
  const wire::PeerId peer{machine.id, frame.source};
  if (directory_.find(peer) == nullptr || !directory_.in_job(machine.id) ||
      frame.connection / 2 - 1 >= most_offers ||
      (frame.connection % 2 != 0) == is_lower_than(machine) ||
      find(machine.id, frame.connection) != nullptr) {
    return false;
  }
  Endpoint* endpoint = endpoints_.addressed(frame.target, frame.life).value_or(nullptr);
  Connection* rival = endpoint != nullptr ? find_live(*endpoint, peer) : nullptr;
  if (rival != nullptr && rival->state == State::offered && !is_lower_than(machine)) close(*rival);

  Connection& connection = add(frame.connection, peer);
  if (endpoint != nullptr && may_connect(*endpoint, peer)) {
    seat(connection, *endpoint);
    connection.state = State::dialling;
    tell(connection, {.step = DirectStep::accept});
  } else {
    close(connection);
  }
  return true;
}

bool DirectBroker::may_connect(Endpoint& endpoint, wire::PeerId peer) {
  // A trace pairs a send with its receive by their place in the control stream. A protocol that the
  // user has set is the agent's to carry out, and so are the delays of an emulated network.
  const Settings& settings = environment_.settings;
  if (!settings.direct_connections || environment_.tracer.recording() ||
      settings.protocol != Protocol::automatic ||
      !environment_.network.properties().has_direct_connections) {
    return false;
  }
  const Member* member = directory_.find(peer);
  if (member == nullptr || !member->vouched || !directory_.in_job(peer.machine) ||
      peer.machine == endpoint.id.machine || directory_.name_of(peer) != peer) {
    return false;
  }
  // On a long link there is little to gain, and the agents' congestion windows matter.
  const Machine& machine = directory_[peer.machine];
  if (machine.link.state != LinkState::open ||
      parts_.sender.round_trip_to(machine) > long_round_trip) {
    return false;
  }
  if (!endpoint.session || !endpoint.receiving || !endpoint.holds.empty() ||
      endpoints_.seat_of(endpoint).member.state != wire::MemberState::present ||
      endpoints_.obstacle(endpoint, peer) != Cause::none || find_live(endpoint, peer) != nullptr) {
    return false;
  }
  if (const std::size_t used = places_in_use(endpoint); used > 0) return used < wire::direct_limit;
  parts_.admission.refresh(endpoint);
  return capacity() >= kibibyte && parts_.admission.can_spare(endpoint, capacity()) &&
         endpoint.credit.ring_capacity + capacity() <= parts_.admission.share_for_rings();
}

DirectBroker::Connection& DirectBroker::add(std::uint32_t id, wire::PeerId peer) {
  return connections_[{peer.machine, id}] = {id, peer, directory_.find(peer)->incarnation};
}

void DirectBroker::seat(Connection& connection, Endpoint& endpoint) {
  if (places_in_use(endpoint) == 0)
    parts_.admission.set_ring_capacity(endpoint, endpoint.credit.ring_capacity + capacity());
  std::uint16_t place = 0;
  while (find_in_place(endpoint, place) != nullptr) ++place;
  connection.endpoint = &endpoint;
  connection.place = place;
  connection.life = endpoints_.seat_of(endpoint).member.life;
  connection.marks().taken.reset();
  connection.marks().confirmed.reset();
  owned_[endpoint.id.slot].push_back(&connection);
}

void DirectBroker::vacate(Connection& connection) {
  if (!std::exchange(connection.place, std::nullopt)) return;
  connection.kept = nullptr;
  Endpoint& endpoint = *connection.endpoint;
  if (places_in_use(endpoint) > 0) return;
  // What the matcher has kept from its connections must count before their room is given away.
  parts_.admission.set_ring_capacity(endpoint, endpoint.credit.ring_capacity - capacity());
  parts_.admission.refresh(endpoint);
}

void DirectBroker::close(Connection& connection) {
  if (connection.state == State::closed) return;
  seal(connection);
  tell_of_closing(connection);
}

/// With `lets_drain`, nobody needs to know what the endpoint takes before it reads the notice.
void DirectBroker::seal(Connection& connection, bool lets_drain) {
  if (connection.place) {
    if (!lets_drain)
      connection.taken = std::max(connection.passed, connection.marks().taken.seal());
    connection.confirmed = std::max(connection.confirmed, connection.marks().confirmed.seal());
  }
  const bool was_open = std::exchange(connection.state, State::closed) == State::open;
  was_open ? notify(connection, {.event = DirectEvent::closed}) : vacate(connection);
}

void DirectBroker::tell_of_closing(Connection& connection) {
  const bool has_died = connection.endpoint != nullptr && !connection.endpoint->alive;
  tell(connection, {.step = has_died ? DirectStep::died : DirectStep::close,
                    .count = connection.taken,
                    .passed = connection.passed,
                    .confirmed = connection.confirmed});
}

void DirectBroker::watch(Connection& connection) {
  const wire::DirectMarks& marks = connection.marks();
  const std::uint32_t sum = marks.taken.count() + marks.confirmed.count();
  if (std::exchange(connection.marks_at_tick, sum) != sum) connection.idle_ticks = 0;
  const bool is_open = connection.state == State::open;
  const bool is_idle = ++connection.idle_ticks > (is_open ? ticks_until_idle : ticks_to_connect);
  // A sender that is held back may have repeats in its line, which only a closing can end.
  const Endpoint& endpoint = *connection.endpoint;
  const bool lacks_room = !endpoint.holds.empty() || parts_.admission.is_tight(endpoint);
  // Should the endpoint be given up for stopped, the peer's agent will have told what has arrived.
  const bool is_silent =
      endpoints_.seat_of(endpoint).liveness.proven_silence() >= timing::notable_silence;
  if (is_idle || lacks_room || is_silent) close(connection);
}

void DirectBroker::tell(const Connection& connection, wire::DirectFrame frame) {
  frame.connection = connection.id;
  links_.reply(directory_[connection.peer.machine], frame);
}

void DirectBroker::notify(const Connection& connection, wire::DirectNotice notice) {
  notice.place = *connection.place;
  notice.count = connection.passed;
  endpoints_.notify(*connection.endpoint, notice, {}, notice.event != DirectEvent::passed);
}

bool DirectBroker::is_lower_than(const Machine& machine) const {
  return directory_.self().agent_id.incarnation < machine.agent_id.incarnation;
}

/// It counts like that of a pair ring, so twice as much is set aside.
std::uint64_t DirectBroker::capacity() const {
  return std::min(most_capacity, parts_.admission.share_for_rings() / 4);
}

DirectBroker::Connection* DirectBroker::find(wire::MachineId machine, std::uint32_t id) {
  const auto found = connections_.find({machine, id});
  return found != connections_.end() ? &found->second : nullptr;
}

DirectBroker::Connection* DirectBroker::find_in_place(const Endpoint& endpoint,
                                                      std::uint16_t place) {
  const auto owned = connections_of(endpoint);
  const auto found = std::ranges::find(owned, place, &Connection::place);
  return found != owned.end() ? *found : nullptr;
}

DirectBroker::Connection* DirectBroker::find_live(const Endpoint& endpoint, wire::PeerId peer) {
  for (Connection* connection : connections_of(endpoint)) {
    if (connection->peer == peer && connection->state != State::closed) return connection;
  }
  return nullptr;
}

std::size_t DirectBroker::places_in_use(const Endpoint& endpoint) {
  return std::ranges::count_if(connections_of(endpoint),
                               [](const Connection* each) { return each->place.has_value(); });
}

std::span<DirectBroker::Connection* const> DirectBroker::connections_of(const Endpoint& endpoint) {
  const auto found = owned_.find(endpoint.id.slot);
  // A leaver's slot may have a successor already.
  if (found == owned_.end() || endpoints_.in(endpoint.id.slot) != &endpoint) return {};
  return found->second;
}

}  // namespace orrery::core
