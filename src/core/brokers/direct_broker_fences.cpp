// How a message that may have taken both ways is delivered once, or fenced if its send has failed.
#include "core/brokers/direct_broker.hpp"

namespace orrery::core {
namespace {

/// An endpoint wins a race for its mark only by taking a message, unless it scribbles.
constexpr int most_tries_to_claim = 8;

}  // namespace

bool DirectBroker::send(Endpoint& endpoint, const wire::SendCommand& command, ByteView copy) {
  Connection* connection = find_in_place(endpoint, command.direct.place);
  const std::uint32_t count = command.direct.count;
  if (connection == nullptr || count >= wire::DirectMark::sealed) {
    endpoints_.fail(endpoint, command.request, Cause::bad_argument, command.peer);
    return false;
  }
  if (!connection->peer_has_closed && !connection->loss) {
    // The first message of each direction comes this way, so this covers those that go directly.
    endpoint.message_holders.insert(connection->peer.machine);
    wire::SendCommand checked = command;
    checked.peer = connection->peer;
    parts_.sender.send(endpoint, checked, copy, {connection->id, count});
  } else if (command.direct.is_repeat != 0 && count <= connection->confirmed) {
    endpoints_.complete(endpoint, wire::success_of(command, connection->incarnation));
  } else if (command.direct.is_repeat != 0 && connection->loss) {
    endpoints_.fail(endpoint, command.request, *connection->loss, command.peer);
  } else {
    parts_.sender.send(endpoint, command, copy);
  }
  return true;
}

bool DirectBroker::receive(Machine& machine, const wire::EnvelopeFrame& frame, ByteView payload) {
  const auto [id, count] = std::exchange(machine.link.next_number, {});
  Connection* connection = find(machine.id, id);
  if (connection == nullptr) return parts_.receiver.receive(machine, frame, payload);
  Endpoint* endpoint = connection->endpoint;
  std::uint32_t taken = 0;
  if (connection->state != State::closed && !claim(*connection, count, taken)) close(*connection);
  if (connection->state == State::closed) taken = connection->taken;

  if (count <= taken) {
    // A frame for another life has been made void, as its send has failed.
    if (frame.life == connection->life)
      connection->answered = std::max(connection->answered, count);
    links_.reply(machine, wire::FinishFrame{.protocol = Protocol::eager,
                                            .sequence = {machine.link.received}});
    if (endpoint != nullptr && frame.pick != wire::Pick::none)
      parts_.backpressure.note_stray_pick(*endpoint, machine.id);
    return true;
  }
  if (connection->state == State::closed) return parts_.receiver.receive(machine, frame, payload);

  const std::uint64_t charged = endpoint->credit.envelopes_charged;
  const bool is_well_formed = parts_.receiver.receive(machine, frame, payload);
  if (endpoint->credit.envelopes_charged != charged) {
    connection->passed = count;
    if (connection->state == State::open) notify(*connection, {.event = wire::DirectEvent::passed});
  } else {
    // It was refused or held back, and no later message may pass it.
    seal(*connection);
    connection->taken = taken;
    tell_of_closing(*connection);
  }
  return is_well_formed;
}

/// Keeps the endpoint from taking that message, unless it has. `before` gets the mark as it was.
/// False if the mark would not stand still.
bool DirectBroker::claim(Connection& connection, std::uint32_t count, std::uint32_t& before) {
  wire::DirectMark& mark = connection.marks().taken;
  for (int tries = 0; tries < most_tries_to_claim; ++tries) {
    before = mark.count();
    if (count <= before || mark.try_to_raise(before, count)) return true;
  }
  return false;
}

void DirectBroker::receive_closing(Connection& connection, const wire::DirectFrame& frame) {
  if (connection.state != State::closed) {
    seal(connection, frame.step == wire::DirectStep::died);
    tell_of_closing(connection);
  }
  connection.answered = std::max(connection.answered, frame.confirmed);
  if (!std::exchange(connection.peer_has_closed, true) && !connection.loss) {
    connection.confirmed = std::max(connection.confirmed, frame.count);
    parts_.sender.end_numbering(connection.peer, frame);
  }
  try_to_fence(connection);
}

void DirectBroker::note_link_lost(Machine& machine, Cause cause) {
  machine.link.next_number = {};
  for (Connection& connection : connections_to(connections_, machine)) {
    lose(connection, cause);
    connection.was_away = true;
    if (cause == Cause::peer_died) {
      // The next agent there has a stream of its own, and other incarnations of its endpoints.
      connection.fence_end = 0;
      connection.peer_has_fenced = true;
    } else if (connection.fence_end > machine.link.stream.acknowledged()) {
      connection.fence_end.reset();
    }
  }
  if (cause != Cause::peer_died) return;
  // It will also use the same ids again, so those that have yet to be forgotten move out of its
  // way.
  while (!connections_to(connections_, machine).empty()) {
    auto entry = connections_.extract(connections_.lower_bound({machine.id, 0}));
    entry.key() = {directory_.self().id, static_cast<std::uint32_t>(++last_serial_)};
    connections_.insert(std::move(entry));
  }
}

void DirectBroker::write_fences(Machine& machine) {
  for (Connection& connection : connections_to(connections_, machine)) try_to_fence(connection);
}

void DirectBroker::note_roster(const Machine& machine) {
  for (Connection& connection : connections_to(connections_, machine)) note_fence(connection);
}

void DirectBroker::note_success(wire::MachineId machine, wire::DirectNumber number) {
  if (Connection* connection = find(machine, number.connection))
    connection->confirmed = std::max(connection->confirmed, number.count);
}

void DirectBroker::note_loss(Endpoint& endpoint, wire::PeerRange peers, Cause cause) {
  for (Connection* connection : connections_of(endpoint)) {
    if (peers.contains(connection->peer)) lose(*connection, cause);
  }
}

bool DirectBroker::connects(Endpoint& endpoint, wire::PeerRange peers) {
  return std::ranges::any_of(connections_of(endpoint), [&](const Connection* connection) {
    return peers.contains(connection->peer);
  });
}

void DirectBroker::note_stop(Endpoint& endpoint) {
  for (Connection* connection : connections_of(endpoint)) {
    lose(*connection, Cause::self_stopped);
    connection->was_away = true;
  }
}

void DirectBroker::note_departure(Endpoint& endpoint) {
  for (Connection* connection : connections_of(endpoint)) {
    close(*connection);
    vacate(*connection);
    connection->endpoint = nullptr;
  }
  owned_.erase(endpoint.id.slot);
}

/// A successor's return drops all that its predecessor has sent, and a leaver never resumes.
bool DirectBroker::defers_return(Endpoint& endpoint, wire::PeerId peer) {
  const Member& member = *directory_.find(peer);
  if (member.state != wire::MemberState::present) return false;
  for (Connection* connection : connections_of(endpoint)) {
    if (connection->peer == peer && connection->incarnation == member.incarnation &&
        !connection->peer_has_fenced) {
      if (connection->was_away) return connection->defers_return = true;
      // Only the peer was stopped, so each repeat that it has sent ends with its answer.
      discard_after(*connection, connection->answered);
    }
  }
  return false;
}

void DirectBroker::lose(Connection& connection, Cause cause) {
  close(connection);
  if (!connection.peer_has_closed && !connection.loss) connection.loss = cause;
  connection.defers_return = false;
}

/// A repeat that is on its way when its endpoint is stopped may still succeed.
void DirectBroker::try_to_fence(Connection& connection) {
  Link& link = directory_[connection.peer.machine].link;
  if (connection.fence_end || !link.wanted()) return;
  if (connection.loss ? parts_.sender.awaits_answer_to_repeat(connection.peer, connection.id)
                      : !connection.peer_has_closed) {
    return;
  }
  tell(connection, {.step = wire::DirectStep::fence, .count = connection.confirmed});
  connection.fence_end = link.stream.end();
}

void DirectBroker::discard_after(const Connection& connection, std::uint32_t count) {
  if (connection.endpoint == nullptr || count >= connection.taken) return;
  parts_.standings.discard(
      *connection.endpoint, connection.peer,
      {.which = wire::Discarded::direct,
       .cause = Cause::peer_unreachable,
       .first = wire::DirectNumber{connection.id, count + 1}.sequence(),
       .last = wire::DirectNumber{connection.id, connection.taken}.sequence()});
}

void DirectBroker::note_fence(Connection& connection) {
  connection.peer_has_fenced = true;
  if (std::exchange(connection.defers_return, false) && connection.endpoint != nullptr)
    parts_.quarantines.reconcile(*connection.endpoint, connection.peer);
}

}  // namespace orrery::core
