// An operation's way out: its line, its turn, and its frame.
#include "core/message/sender.hpp"

#include <ranges>

#include "base/prefetch.hpp"

namespace orrery::core {
namespace {

/// Once the control stream has queued for this long, slices give way to it.
constexpr Duration crowded_after = 4ms;
/// Beside busy lanes the network may give its connection so little that a whole window waits in the
/// socket, and no line ever backs up. With this much waiting for this long, payloads take the
/// lanes. That costs them a round trip, and a longer link has more jitter, so it must wait longer.
constexpr std::uint64_t clogging_bytes = 4 * eager_limit;
constexpr Duration clogged_after = 3ms;
constexpr int clogged_after_round_trips = 8;
/// Of envelopes and halos, what may follow a payload that has filled a narrow window by itself.
constexpr std::uint64_t trailing_bytes = kibibyte;
/// From here, the engine's own copies of a payload take longer than handing it to a lane does.
constexpr std::uint64_t least_spread_bytes = 32 * kibibyte;
/// Spreading such payloads over lent cores gained with eight, and lost with two.
constexpr std::size_t least_spreading_cores = 8;
/// Further on in a payload, the processor looks ahead by itself.
constexpr std::size_t prefetched_bytes = kibibyte;
constexpr std::int64_t turn_bytes = 8 * kibibyte;
/// How long the word lasts that messages find no receives.
constexpr Duration unawaited_for = 50ms;
/// A narrower window may leave even a slow link idle between two turns.
constexpr std::uint64_t wide_window_bytes = 512 * kibibyte;
/// Asking whether a link is idle is a system call.
constexpr Duration link_look_interval = 1ms;
/// How far the stream of a long link may run ahead of its connection.
constexpr std::size_t most_unsent_bytes = 64 * kibibyte;
/// In a job of so many, all first windows on long links fill a port of 1 Gbit/s for 50 ms at most.
constexpr std::size_t most_trusted_machines = 4;

/// On a long link the first window is wide enough for a lone sender, and many of those together
/// would fill a port. So what is past a machine's share stays behind, for the receiver to pace.
bool is_past_share(const CongestionWindow& window, std::uint64_t length, std::size_t machines) {
  return machines > most_trusted_machines && window.round_trip() > long_round_trip &&
         length >= LengthTally::step &&
         window.used_bytes() + length > unasked_share(machines) + window.proven_bytes();
}

/// A long link gets its first window on trust, though it may be a slow one. No answer or
/// acknowledgement can pass what is in the stream, so operations wait in their lines instead.
bool awaits_connection(const Machine& machine, const CongestionWindow& window) {
  return machine.link.stream.unsent().size() >= most_unsent_bytes &&
         std::max(machine.lease.round_trip(), window.round_trip()) > long_round_trip;
}

}  // namespace

void Sender::send(Endpoint& endpoint, const wire::SendCommand& command, ByteView copy,
                  wire::DirectNumber number) {
  const std::uint64_t length = command.buffer.length;
  start({.frame = wire::EnvelopeFrame{.proposal =
                                          propose(environment_.settings, command.protocol, length),
                                      .synchronous = command.synchronous != 0,
                                      .source = endpoint.id.slot,
                                      .target = command.peer.slot,
                                      .context = command.context,
                                      .tag = command.tag,
                                      .immediate = command.immediate,
                                      .length = length},
         .endpoint = &endpoint,
         .report = {.request = command.request,
                    .peer = command.peer,
                    .tag = command.tag,
                    .length = length,
                    .value = command.immediate},
         .buffer = command.buffer,
         .number = number,
         .is_repeat = number.connection != 0 && command.direct.is_repeat != 0,
         .automatic = command.protocol == Protocol::automatic &&
                      environment_.settings.protocol == Protocol::automatic,
         .unawaited = command.buffered != 0},
        copy);
}

Protocol Sender::propose_access(wire::PeerId peer, std::uint64_t length) const {
  const bool too_long = environment_.settings.protocol == Protocol::automatic &&
                        !directory_.is_local(peer.machine) &&
                        length > unasked_share(directory_.paths_beside(peer.machine));
  return propose(environment_.settings, too_long ? Protocol::pull : Protocol::automatic, length);
}

void Sender::access(Endpoint& endpoint, const wire::AccessCommand& command, Protocol proposal) {
  if (proposal == Protocol::eager && command.mode == wire::AccessMode::write &&
      environment_.host.pooled(*endpoint.session, command.buffer).size() != command.buffer.length) {
    proposal = Protocol::pipeline;
  }
  if (proposal == Protocol::eager && command.mode < wire::AccessMode::close_context)
    environment_.accessed_at = environment_.now;
  start({.frame = wire::AccessFrame{.mode = command.mode,
                                    .proposal = proposal,
                                    .source = endpoint.id.slot,
                                    .target = command.peer.slot,
                                    .key = command.key,
                                    .offset = command.offset,
                                    .length = command.buffer.length,
                                    .operand = command.operand,
                                    .expected = command.expected},
         .endpoint = &endpoint,
         .report = {.request = command.request,
                    .peer = command.peer,
                    .address = command.buffer.address,
                    .length = command.buffer.length},
         .buffer = command.buffer},
        {});
}

bool Sender::is_clear(wire::PeerId peer) {
  if (operations_.empty()) return true;
  const Line& line = line_to(route_to(peer.machine), peer.slot);
  return line.under_way.sent == 0 && line.waiting.empty() && !line.held;
}

bool Sender::awaits_only_receives(const Endpoint& endpoint, const Machine& machine) const {
  return !by_machine_.has(machine.id, [&](PoolIndex index) {
    const Outgoing& operation = operations_[index];
    const auto source_of = [](const auto& frame) { return frame.source; };
    const Stage settled =
        std::holds_alternative<wire::EnvelopeFrame>(operation.frame) ? Stage::parked : Stage::ended;
    return std::visit(source_of, operation.frame) == endpoint.id.slot &&
           operation.stage < settled && !is_held_back(machine, operation);
  });
}

void Sender::flush() {
  ack_requests_.flush();
  tend_held_lines();
  std::erase_if(listed_, [&](Machine* machine) {
    Route& route = route_to(machine->id);
    take_turns(*machine, route);
    route.listed = !route.turns.empty();
    return !route.listed;
  });
}

std::uint64_t Sender::room_beside_stream(const Machine& machine) const {
  const Route* route = find_route(machine);
  if (route == nullptr || route->sent.empty()) return UINT64_MAX;
  const std::uint64_t in_stream = route->window.used_bytes();

  const bool crowded = route->is_backed_up(environment_.now, crowded_after) ||
                       (in_stream >= eager_limit && queueing_in(*route) > crowded_after);
  return crowded ? in_stream / 4 + 1 : UINT64_MAX;
}

/// How much longer than a round trip the oldest of what has been sent has waited. There must be
/// some.
Duration Sender::queueing_in(const Route& route) const {
  return environment_.now - operations_[route.sent.front()].sent_at -
         route.window.round_trip() * 5 / 4;
}

Duration Sender::round_trip_to(const Machine& machine) const {
  const Route* route = find_route(machine);
  const Duration probed = machine.lease.round_trip();
  return route != nullptr ? std::min(probed, route->window.round_trip()) : probed;
}

const Sender::Route* Sender::find_route(const Machine& machine) const {
  return machine.id.value < routes_.size() ? routes_[machine.id.value].get() : nullptr;
}

Sender::Route& Sender::route_to(wire::MachineId machine) {
  if (machine.value >= routes_.size()) routes_.resize(machine.value + 1);
  std::unique_ptr<Route>& route = routes_[machine.value];
  if (!route) route = std::make_unique<Route>(directory_.paths_beside(machine));
  return *route;
}

Sender::Line& Sender::line_to(Route& route, wire::Slot slot) {
  if (slot.value >= Route::lasting_lines) return route.later_lines[slot];
  const std::size_t place = slot.value + 1;
  if (place >= route.lines.size()) route.lines.resize(place + 1);
  return route.lines[place];
}

const Sender::Line* Sender::find_line(const Route& route, wire::Slot slot) {
  if (slot.value + 1U < route.lines.size()) return &route.lines[slot.value + 1];
  const auto found = route.later_lines.find(slot);
  return found != route.later_lines.end() ? &found->second : nullptr;
}

void Sender::forget_idle_lines() {
  for (const std::unique_ptr<Route>& route : routes_) {
    if (route)
      std::erase_if(route->later_lines, [](auto& entry) { return entry.second.is_idle(); });
  }
}

Sender::Line& Sender::line_of(Route& route, const Outgoing& operation) {
  const bool message = std::holds_alternative<wire::EnvelopeFrame>(operation.frame);
  return message ? line_to(route, operation.report.peer.slot) : route.lines.front();
}

bool Sender::has_room(const Machine& machine, const Route& route, const Outgoing& operation,
                      bool with_payload) const {
  if (machine.link.state != LinkState::open) return false;
  const std::uint64_t length = operation.buffer.length;
  if (route.narrow && operation.automatic && !route.window.has_room()) {
    const bool bare = length < LengthTally::step || is_one_too_many(route, length);
    return bare && route.window.used_bytes() <
                       operations_[route.sent.front()].window_share + trailing_bytes;
  }
  const bool middling = length > always_eager_limit && length <= eager_limit;
  // A request that waited for room which it doesn't use would keep its turn for many round trips.
  const auto stays_behind = [&] {
    const auto* envelope = std::get_if<wire::EnvelopeFrame>(&operation.frame);
    if (envelope == nullptr) return operation.proposal() != Protocol::eager;
    const Line& line = *find_line(route, operation.report.peer.slot);
    if (line.declined || !with_payload || operation.abandoned) return true;
    if (operation.endpoint == nullptr || bytes_in_hand(operation, {}).empty()) return true;
    if (!operation.automatic) return envelope->proposal != Protocol::eager;
    return route.is_backed_up(environment_.now) || length > unasked_share(route.paths);
  };
  if (!middling || stays_behind()) return route.window.has_room();
  return route.window.has_room_for(length + Route::reserved_bytes);
}

void Sender::start(const Outgoing& operation, ByteView copy) {
  Endpoint& endpoint = *operation.endpoint;
  const wire::PeerId peer = operation.report.peer;
  if (const Cause cause = endpoints_.obstacle(endpoint, peer); cause != Cause::none) {
    return endpoints_.fail(endpoint, operation.report.request, cause, peer);
  }
  const PoolIndex index = operations_.add(operation);
  // A burst takes one new place after another.
  if (index + 1 == operations_.extent())
    prefetch_ahead_of_writer(reinterpret_cast<const std::byte*>(&operations_[index]),
                             sizeof(Outgoing));
  operations_[index].place = next_place_++;
  by_machine_.add(peer.machine, index);
  endpoint.requests[operation.report.request.value] = {RequestRecord::Place::sender, index};

  Machine& machine = directory_[peer.machine];
  machine.link.has_had_post = true;
  Route& route = route_to(peer.machine);
  Line& line = line_of(route, operation);
  if (route.turns.empty() && !line.held && has_room(machine, route, operation) &&
      !awaits_connection(machine, route.window)) {
    return transmit(machine, route, line, index, copy);
  }
  operations_[index].unawaited = false;
  ack_requests_.ask(machine);
  if (&line == &route.lines.front()) {
    route.accesses.push(index, operation.buffer.length);
    bring_up_access(route);
  } else {
    enqueue(route, line, index);
  }
  give_turn(machine, route, line);
  links_.want(machine);
}

/// For a message.
void Sender::enqueue(Route& route, Line& line, PoolIndex index) {
  const bool is_next_to_file = line.held && line.waiting.empty();
  line.waiting.push(operations_, index);
  route.lengths.add(operations_[index].buffer.length);
  // This is part of its command, so that a flood can't outrun the filing.
  if (Effort effort; is_next_to_file) file_next(route, line, effort);
}

void Sender::send_waiting(Machine& machine, Route& route, Line& line) {
  const PoolIndex index = line.waiting.pop(operations_);
  if (const Outgoing* next = look_ahead(line.waiting);
      next != nullptr && next->endpoint != nullptr) {
    const ByteView payload = bytes_in_hand(*next, {});
    prefetch_bytes(payload.first(std::min(payload.size(), prefetched_bytes)));
  }
  if (&line != &route.lines.front()) route.lengths.remove(operations_[index].buffer.length);
  if (operations_[index].stage == Stage::ended) {
    remove(index);
  } else {
    transmit(machine, route, line, index, {});
  }
}

/// On a dense machine the queues outgrow the cache. This asks for the second operation of one, and
/// returns the first, which the last call has asked for.
const Sender::Outgoing* Sender::look_ahead(const PoolQueue& queue) const {
  if (queue.empty()) return nullptr;
  const Outgoing& first = operations_[queue.front()];
  if (first.next != no_index) {
    prefetch_bytes(std::as_bytes(std::span{&operations_[first.next], 1}));
    by_machine_.prefetch(first.next);
  }
  return &first;
}

/// One-sided operations are unordered, so a short one need not wait for long ones.
void Sender::bring_up_access(Route& route) {
  PoolQueue& next = route.lines.front().waiting;
  if (next.empty() && !route.accesses.empty()) next.push(operations_, route.accesses.pop());
}

/// With hundreds of machines, one such payload from each is all the queue that a port can afford.
bool Sender::is_one_too_many(const Route& route, std::uint64_t length) {
  return route.narrow && length > unasked_share(route.paths) / 2 &&
         !route.window.has_room_for(length);
}

/// Whether a small payload would make others late. Their bound allows for no more of its bytes than
/// they have themselves, and for none if no receive awaits it.
bool Sender::is_in_the_way(const Route& route, std::uint64_t length) const {
  return length >= LengthTally::step && route.is_backed_up(environment_.now) &&
         environment_.now - route.link_idle_at >= backlog_allowed &&
         (environment_.now - route.unawaited_at < unawaited_for ||
          route.lengths.has_shorter_than(length));
}

/// Called whenever a line may have become able to send. So one without a turn can't, or is empty.
void Sender::give_turn(Machine& machine, Route& route, Line& line) {
  if (line.has_turn || !line.is_ready()) return;
  line.has_turn = true;
  route.turns.push_back(&line);
  if (!std::exchange(route.listed, true)) listed_.push_back(&machine);
}

/// A link that has delivered all that it was given is waiting for the agents. Leaving payloads
/// behind would then add a fetch to the work that they are already behind with.
bool Sender::link_is_idle(const Machine& machine, const Route& route) const {
  if (directory_.is_self(machine)) return true;
  const std::uint64_t little_bytes = route.window.window_bytes() / 16;
  if (machine.link.connection != ConnectionState::up ||
      route.window.round_trip() >= long_round_trip ||
      environment_.network.link_is_behind(machine.id, little_bytes)) {
    return false;
  }
  return (route.window.window_bytes() >= wide_window_bytes &&
          machine.link.stream.unsent().size() < little_bytes) ||
         environment_.network.link_is_fast(machine.id);
}

void Sender::take_turns(Machine& machine, Route& route) {
  if (route.is_backed_up(environment_.now) &&
      environment_.now - route.link_idle_at >= link_look_interval && link_is_idle(machine, route)) {
    route.link_idle_at = environment_.now;
  }
  while (!route.turns.empty()) {
    Line& line = *route.turns.front();
    if (line.credit < 0) {
      line.credit += turn_bytes;
      route.turns.pop_front();
      route.turns.push_back(&line);
      continue;
    }
    const HeldLine::Next next = line.next();
    if (next.operation != no_index) {
      if (!has_room(machine, route, operations_[next.operation], next.manner.with_payload)) break;
      if (line.held && effort_.is_spent()) break;
      // Only by offering the connection what has been written is it known whether it takes more.
      if (awaits_connection(machine, route.window)) links_.flush(false);
      if (awaits_connection(machine, route.window)) break;
    }
    route.turns.pop_front();
    line.has_turn = false;
    if (next.operation == no_index) continue;
    const std::uint64_t used_before = route.window.used_bytes();
    line.held ? send_held(machine, route, line, next) : send_waiting(machine, route, line);
    bring_up_access(route);
    line.credit -= static_cast<std::int64_t>(route.window.used_bytes() - used_before);
    if (line.is_ready() && !std::exchange(line.has_turn, true)) route.turns.push_front(&line);
  }
  const bool backed_up = !route.turns.empty() && route.window.used_bytes() > 0;
  route.backed_up_since =
      backed_up ? std::min(route.backed_up_since, environment_.now) : Instant::max();
}

Choice Sender::choose(const Machine& machine, const Route& route, const Outgoing& operation) {
  StreamLoad load = route.window.used_bytes() < eager_limit ? StreamLoad::idle : StreamLoad::busy;
  const bool clogged =
      route.window.used_bytes() >= clogging_bytes &&
      queueing_in(route) > clogged_after + clogged_after_round_trips * route.window.round_trip();
  if (clogged || route.is_backed_up(environment_.now)) load = StreamLoad::backed_up;
  const std::uint64_t length = operation.buffer.length;
  if (environment_.cores_to_lend >= least_spreading_cores && load == StreamLoad::busy &&
      !directory_.is_self(machine) && length >= least_spread_bytes && length <= eager_limit) {
    return by_lane_if_awaited;
  }
  return selector_.choose(*operation.endpoint->session, operation.buffer,
                          {directory_.is_self(machine), machine.lease.round_trip(),
                           route.rate.bytes_per_second(environment_.now), route.paths},
                          load);
}

template <typename Frame>
void Sender::append(Machine& machine, const Outgoing& operation, Frame frame, ByteView bytes) {
  frame.life = machine.members[operation.report.peer.slot].life;
  const ByteSpan payload = machine.link.stream.append(frame);
  prefetch_ahead_of_writer(payload.data(), sizeof(frame) + payload.size());
  copy_bytes(payload.data(), bytes.first(payload.size()));
}

/// The operation's whole buffer if that can be had without a copy, and otherwise nothing.
ByteView Sender::bytes_in_hand(const Outgoing& operation, ByteView copy) const {
  if (copy.size() == operation.buffer.length) return copy;
  return environment_.host.pooled(*operation.endpoint->session, operation.buffer);
}

void Sender::transmit(Machine& machine, Route& route, Line& line, PoolIndex index, ByteView copy,
                      HeldLine::Manner manner) {
  if (waits_for_window(route, index)) return;
  Outgoing& operation = operations_[index];
  operation.stage = Stage::sent;
  Stream& stream = links_.stream_to(machine);
  if (const auto [connection, count] = operation.number; connection != 0) {
    stream.append(wire::DirectFrame{
        .step = wire::DirectStep::message, .connection = connection, .count = count});
  }
  const std::uint64_t start = stream.end();
  std::uint64_t reply_bytes = 0;
  if (const auto* access = std::get_if<wire::AccessFrame>(&operation.frame)) {
    const bool has_payload = wire::payload_length(*access) > 0;
    append(machine, operation, *access, has_payload ? bytes_in_hand(operation, {}) : ByteView{});
    if (access->mode == wire::AccessMode::read) reply_bytes = access->length;
    if (takes_lanes(access->proposal, access->length)) prepare_lanes(machine);
  } else {
    append_envelope(machine, route, line, index, copy, manner);
  }
  operation.report.incarnation = machine.members[operation.report.peer.slot].incarnation;
  operation.sequence = {stream.end()};
  operation.window_share = static_cast<std::uint32_t>(stream.end() - start + reply_bytes);
  operation.sent_at = environment_.now;
  route.window.note_round_trip(environment_.now, machine.lease.round_trip());
  route.window.wake(environment_.now, route.window.round_trip());
  route.window.take(operation.window_share);
  route.sent.push(operations_, index);
  ++line.under_way.sent;
  if (manner.pick == wire::Pick::overtaking) expect_verdict(line, operation);
  trace(wire::Milestone::sent, operation);
}

void Sender::append_envelope(Machine& machine, const Route& route, const Line& line,
                             PoolIndex index, ByteView copy, HeldLine::Manner manner) {
  Outgoing& operation = operations_[index];
  auto envelope = std::get<wire::EnvelopeFrame>(operation.frame);
  std::uint8_t collectable = 0;
  if (operation.abandoned) {
    envelope.proposal = Protocol::pipeline;
  } else if (operation.automatic && envelope.length > always_eager_limit) {
    const Choice choice = choose(machine, route, operation);
    envelope.proposal = choice.protocol;
    operation.timed = choice.timed;
    collectable = choice.collectable;
  } else if (operation.automatic && is_one_too_many(route, envelope.length)) {
    envelope.proposal = Protocol::pull;
    collectable = 1;
  } else if (operation.automatic && is_in_the_way(route, envelope.length)) {
    envelope.proposal = Protocol::pipeline;
    collectable = 1;
  }
  if (operation.automatic && envelope.proposal == Protocol::eager &&
      is_past_share(route.window, envelope.length, route.paths)) {
    envelope.proposal = Protocol::pipeline;
    collectable = 1;
  }
  operation.chosen = envelope.proposal;
  const bool unwanted = line.declined || !manner.with_payload;
  if (unwanted && envelope.proposal == Protocol::eager && envelope.length > 0) {
    envelope.proposal = Protocol::pipeline;
    collectable = 1;
  }
  envelope.collectable = envelope.synchronous == 0 ? collectable : 0;
  envelope.pick = manner.pick;
  const bool is_eager = envelope.proposal == Protocol::eager;
  const ByteView bytes = is_eager ? bytes_in_hand(operation, copy) : ByteView{};
  if (is_eager && bytes.size() != envelope.length) {
    envelope.proposal = Protocol::pipeline;
    envelope.collectable = envelope.synchronous == 0 ? 1 : 0;
  }
  envelope.buffered = std::exchange(operation.unawaited, false) && !directory_.is_self(machine);
  append(machine, operation, envelope, bytes);
  if (envelope.buffered != 0) ack_requests_.note_delayable(machine);
  if (takes_lanes(envelope.proposal, envelope.length)) prepare_lanes(machine);
  operation.carried = envelope.proposal == Protocol::eager;
}

/// On a long link, dialling takes two round trips, and the fetch only one.
void Sender::prepare_lanes(const Machine& machine) {
  if (machine.link.connection == ConnectionState::up &&
      machine.lease.round_trip() > long_round_trip) {
    environment_.network.open_lanes(machine.id);
  }
}

void Sender::reopen_lanes(const Machine& machine) {
  const Route* route = find_route(machine);
  if (route == nullptr) return;
  const auto needs_lanes = [&](PoolIndex index) {
    return takes_lanes(operations_[index].proposal(), operations_[index].buffer.length);
  };
  bool needed = std::ranges::any_of(route->parked | std::views::values, needs_lanes);
  for (PoolIndex index = route->sent.front(); index != no_index; index = operations_[index].next)
    needed = needed || needs_lanes(index);
  if (needed) prepare_lanes(machine);
}

void Sender::trace(wire::Milestone milestone, const Outgoing& operation) const {
  if (operation.endpoint == nullptr) return;
  environment_.tracer.reached(milestone, operation.endpoint->id, operation.report,
                              operation.proposal(), operation.sequence);
}

}  // namespace orrery::core
