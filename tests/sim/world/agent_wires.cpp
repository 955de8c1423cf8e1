// The agent's side towards other machines: control connections and bulk lanes.
#include "sim/world/world.hpp"

namespace orrery::sim {
namespace {

constexpr std::size_t lanes_per_machine = 2;
/// Even the slowest lane moves a slice in few enough pieces to be quick to simulate.
constexpr std::uint64_t smallest_piece = 16 * kibibyte;
constexpr std::uint64_t small_packet_bytes = 1200;
constexpr Duration time_to_find_stuck = 30ms;
/// Each piece waits for a round of the agent, so that much can come between two. The machine's own
/// lane stops that once it is so far behind the rate by which its transfers are judged.
constexpr Duration longest_lag = 25ms;

template <Plain Value>
Value decode(ByteView bytes) {
  return *take<Value>(bytes);
}

/// While the lane is open, the pages must still be the agent's to read. Once it is closed, what was
/// already on its way shows whatever the application has done to them since.
void read_lent(Process& lender, const Socket& lane, std::uint64_t address, ByteSpan bytes) {
  if (lane.open) {
    lender.read(address, bytes);
  } else if (!lender.agent().alive() || !lender.memory.find({address, bytes.size()}).block) {
    std::ranges::fill(bytes, std::byte{0xEE});
  }
}

}  // namespace

Agent::Connection& Agent::adopt(const SocketHandle& socket, wire::MachineId machine) {
  return *connections_.emplace_back(std::make_unique<Connection>(Connection{socket, machine}));
}

void Agent::dial(wire::MachineId machine, const wire::NetworkAddress& address,
                 const wire::Greeting& greeting, bool /*insists*/) {
  world_.timeline.trace("site {} dials machine {}: epoch {}, connection {}", site_, machine.value,
                        greeting.hello.epoch, greeting.hello.connection);
  SocketHandle& control = wires_[machine].control;
  world_.timeline.require(!control, "contract: site {} dialled with a connection open", site_);
  control = world_.network.dial(*this, agent_id().address, address, greeting);
  adopt(control, machine);
}

/// The dialler doesn't wait for the handshake, so its endpoint may write long before the other
/// reads.
void Agent::dial_directly(wire::MachineId machine, const wire::Greeting& greeting) {
  const SocketHandle socket = world_.network.dial(
      *this, agent_id().address, engine_->directory()[machine].agent_id.address, greeting);
  world_.timeline.after(0ns, [=, this] {
    when_awake([=, this] { handle([&] { hand_over(socket, greeting, machine); }); });
  });
}

void Agent::hand_over(const SocketHandle& socket, const wire::Greeting& greeting,
                      std::optional<wire::MachineId> dialled) {
  engine_->direct_connected(greeting, dialled, [&](core::SessionId session, std::uint64_t serial) {
    if (socket->open) process_of(session).library().direct().adopt(serial, socket);
    return socket->open;
  });
  if (socket->station == this) world_.network.close(socket);
}

std::size_t Agent::transmit(wire::MachineId machine, ByteView bytes) {
  const SocketHandle& socket = wires_[machine].control;
  ORRERY_INVARIANT(socket);
  const std::size_t taken = std::min(bytes.size(), world_.network.room(*socket));
  for (ByteView rest = bytes.first(taken); !rest.empty();) {
    const std::size_t most = world_.network.shape.segment_bytes;
    const ByteView part = rest.first(
        std::min(rest.size(), world_.network.shape.splits_writes && world_.random().one_in(4)
                                  ? 1 + world_.random().up_to(most - 1)
                                  : most));
    world_.network.send(socket, {Segment::Kind::frames, {part.begin(), part.end()}});
    rest = rest.subspan(part.size());
  }
  if (taken < bytes.size()) socket->awaits_room = true;
  return taken;
}

void Agent::disconnect(wire::MachineId machine) {
  const auto wires = wires_.extract(machine);
  if (!wires) return;
  world_.timeline.trace("site {} disconnects machine {}", site_, machine.value);
  std::erase_if(connections_, [&](const auto& connection) {
    if (connection->machine != machine) return false;
    world_.network.close(connection->socket);
    if (connection->stuck) connection->stuck();
    return true;
  });
  stop_card(machine, wires.mapped());
  for (const auto& lane : wires.mapped().sending) lane->jobs.clear();
}

bool Agent::large_packets_are_stuck(wire::MachineId machine) {
  const auto is_stuck = [](const SocketHandle& socket) {
    return socket->back_off > 0ns && socket->outgoing_bytes > small_packet_bytes &&
           socket->delivered_bytes > 0 && socket->delivered_bytes <= small_packet_bytes;
  };
  const Wires& wires = wires_[machine];
  bool stuck = false;
  for (const auto& lane : wires.sending) {
    if (lane->socket->delivered_bytes > small_packet_bytes) return is_stuck(wires.control);
    stuck |= is_stuck(lane->socket);
  }
  return stuck || is_stuck(wires.control);
}

bool Agent::link_is_behind(wire::MachineId machine, std::uint64_t bytes) {
  return wires_[machine].control->outgoing_bytes > bytes;
}

bool Agent::dial_is_unheard(wire::MachineId machine) {
  return wires_[machine].control->back_off > 0ns;
}

void Agent::knock(wire::MachineId machine, const core::Knock& knock) {
  world_.network.knock(agent_id().address, knock.address, knock.greeting, [=, this] {
    when_awake([=, this] { answered_knocks_[machine] = knock.at; });
  });
}

std::optional<Instant> Agent::take_answered_knock(wire::MachineId machine) {
  const auto answer = answered_knocks_.extract(machine);
  return answer ? std::optional{answer.mapped()} : std::nullopt;
}

bool Agent::on_knock(const wire::Greeting& greeting) {
  if (greeting.wanted != agent_id().incarnation) return false;
  handle([&] { engine_->accept(greeting); });
  return true;
}

core::Carried Agent::carried_in_stream(wire::MachineId machine) {
  const Socket& socket = *wires_[machine].control;
  return {socket.acknowledged_bytes, socket.other->delivered_bytes, !socket.outgoing.empty(),
          socket.back_off > 0ns};
}

std::uint64_t Agent::received_on_lanes(wire::MachineId machine) {
  std::uint64_t received = 0;
  for (const auto& connection : connections_) {
    if (connection->machine == machine && connection->socket != wires_[machine].control)
      received += connection->socket->other->delivered_bytes;
  }
  return received;
}

Duration Agent::time_stuck_lanes(wire::MachineId machine, Duration elapsed) {
  Duration longest{};
  for (const auto& lane : wires_[machine].sending) {
    lane->stuck_for = lane->socket->back_off > 0ns ? lane->stuck_for + elapsed : 0ns;
    longest = std::max(longest, lane->stuck_for);
  }
  // Like the real agent, this leaves out four round trips.
  return std::max(longest - std::min<Duration>(8 * world_.network.shape.latency, 2s), Duration{});
}

std::optional<Site> Agent::reset_a_connection() {
  if (connections_.empty()) return std::nullopt;
  const Connection& connection = *world_.random().pick(connections_);
  const wire::MachineId machine = connection.machine;
  const Site other = connection.socket->other->site;
  world_.network.close(connection.socket, world_.random().one_in(2));
  handle([&] { engine_->connection_broke(machine); });
  return other;
}

void Agent::on_segment(const SocketHandle& socket, const Segment& segment) {
  if (state_ == State::paused) {
    world_.timeline.trace("site {} is paused, and its card stores {} B", site_,
                          segment.bytes.size());
    return on_piece(**std::ranges::find(connections_, socket, &Connection::socket), segment);
  }
  handle([&] {
    if (segment.kind == Segment::Kind::greeting) {
      return on_caller(socket, decode<wire::Greeting>(segment.bytes));
    }
    // The timers, which come first, may have closed it.
    if (!socket->open) return;
    const auto found = std::ranges::find(connections_, socket, &Connection::socket);
    // It is a direct connection, which a pause has kept from being handed over.
    if (found == connections_.end()) return world_.network.close(socket);
    Connection& connection = **found;
    switch (segment.kind) {
      case Segment::Kind::hello:
        return engine_->answered(connection.machine, decode<wire::Hello>(segment.bytes));
      case Segment::Kind::frames: return on_frames(connection.machine, segment.bytes);
      case Segment::Kind::piece: return on_piece(connection, segment);
      default: return engine_->connection_broke(connection.machine);
    }
  });
}

void Agent::on_room(const SocketHandle& socket) {
  handle([&] {
    if (!socket->open) return;
    const Connection& connection = **std::ranges::find(connections_, socket, &Connection::socket);
    if (connection.lane) return pump(connection.machine, connection.lane);
    engine_->writable(connection.machine);
  });
}

void Agent::on_caller(const SocketHandle& socket, const wire::Greeting& greeting) {
  if (greeting.purpose == wire::Purpose::direct) return hand_over(socket, greeting, {});
  const auto accepted = engine_->accept(greeting);
  if (!accepted) return world_.network.close(socket);
  adopt(socket, accepted->machine);
  if (greeting.purpose != wire::Purpose::control) return;
  world_.timeline.trace("site {} accepts machine {}: epoch {}, connection {}", site_,
                        accepted->machine.value, greeting.hello.epoch, greeting.hello.connection);
  wires_[accepted->machine].control = socket;
  const ByteView hello = bytes_of(accepted->answer);
  world_.network.send(socket, {Segment::Kind::hello, {hello.begin(), hello.end()}});
}

void Agent::on_frames(wire::MachineId machine, ByteView bytes) {
  // The engine may drop the connection while it reads, so the bytes are kept apart from it.
  const SocketHandle socket = wires_[machine].control;
  ByteQueue reading = std::move(wires_[machine].partial);
  wires_[machine].partial = {};
  reading.append(bytes);
  reading.drop_front(read_frames(machine, reading.bytes()));
  if (socket->open && !reading.empty()) wires_[machine].partial = std::move(reading);
  if (!engine_->left_frames_unread()) return;
  handle_soon([this, machine, socket] {
    if (socket->open) on_frames(machine, {});
  });
}

Instant Agent::work_clock() {
  return work_clock_ += world_.work_between_looks;
}

/// The engine forgets a leave when it hears of a successor. So where that may happen, it is given
/// the bytes in steps that are too short for both.
std::size_t Agent::read_frames(wire::MachineId machine, ByteView bytes) {
  const std::size_t step =
      world_.has_restarted_a_leaver() ? sizeof(wire::MemberFrame) : bytes.size();
  std::size_t taken = 0;
  for (std::size_t offered = 0; offered < bytes.size();) {
    offered = std::min(offered + step, bytes.size());
    taken += engine_->receive(machine, bytes.subspan(taken, offered - taken));
    engine_->directory()[machine].members.for_each_run(
        [&](core::SlotRange range, const core::Member& member) {
          if (member.state != wire::MemberState::left) return;
          for (int index = 0; std::cmp_less(index, range.size()); ++index)
            leaves_heard_.insert(wire::in_other_slot(member.incarnation, index));
        });
  }
  return taken;
}

bool Agent::has_heard_leave_of(const Process& leaver) const {
  if (leaver.leave_operation == nullptr) return false;
  return &leaver.agent() == this ? leaver.leave_operation->posted.step != 0
                                 : leaves_heard_.contains(leaver.incarnation());
}

core::NetworkProperties Agent::properties() const {
  const NetworkProfile& profile = profile_of(world_.settings.network);
  return {.profile = profile, .has_direct_connections = !profile.emulated()};
}

bool Agent::discard_slice(wire::MachineId machine, wire::SliceId slice) {
  return wires_[machine].expected.erase(slice) == 1;
}

/// Its source is still read, and the pieces go nowhere.
bool Agent::recall_slice(wire::SliceId slice) {
  if (discard_slice(self_, slice)) recalled_slices_.insert(slice);
  if (own_lane_.landing && own_lane_.landing->slice == slice) own_lane_.landing.reset();
  return true;
}

std::uint64_t Agent::take_stored_bytes(wire::SliceId slice) {
  const auto stored = stored_bytes_.extract(slice);
  return stored ? stored.mapped() : 0;
}

void Agent::add_lane(wire::MachineId machine) {
  const auto lane = wires_[machine].sending.emplace_back(std::make_shared<SendingLane>());
  if (machine == self_) return;
  world_.timeline.trace("site {} dials a lane to machine {}", site_, machine.value);
  lane->socket =
      world_.network.dial(*this, agent_id().address, engine_->directory()[machine].agent_id.address,
                          engine_->bulk_greeting(machine));
  adopt(lane->socket, machine).lane = lane;
}

bool Agent::lacks_lanes(wire::MachineId machine) {
  ++questions_about_lanes_;
  return lacks_lanes_ && machine != engine().directory().self().id;
}

void Agent::open_lanes(wire::MachineId machine) {
  while (wires_[machine].sending.size() < lanes_per_machine) add_lane(machine);
}

void Agent::queue_slice(wire::MachineId machine, const core::SliceJob& job) {
  world_.timeline.trace("site {} sends machine {} a slice of {} B", site_, machine.value,
                        job.memory.length);
  auto& lanes = wires_[machine].sending;
  const std::size_t index = machine == self_ ? 0 : world_.random().below(lanes_per_machine);
  if (index >= lanes.size()) add_lane(machine);
  const auto lane = lanes[std::min(index, lanes.size() - 1)];
  lane->jobs.push_back(job);
  if (lane->jobs.size() > 1) return;
  lane->due = world_.now();
  pump_soon(machine, lane);
}

void Agent::pump_soon(wire::MachineId machine, const std::shared_ptr<SendingLane>& lane) {
  handle_soon([this, machine, lane] { pump(machine, lane); });
}

/// Moves one piece, so that a fault can come between any two.
void Agent::pump(wire::MachineId machine, const std::shared_ptr<SendingLane>& lane) {
  if (lane->jobs.empty()) return;
  if (lane->socket && world_.network.room(*lane->socket) == 0) {
    lane->socket->awaits_room = true;
    return;
  }
  const core::SliceJob job = lane->jobs.front();
  if (lane->socket && is_slow(process_of(job.session), Slow::sending_lane))
    return get_stuck_in_source(machine, job);
  const std::uint64_t length =
      std::min(job.memory.length - lane->done,
               std::max<std::uint64_t>(world_.network.shape.segment_bytes, smallest_piece));
  Segment piece{
      Segment::Kind::piece,
      std::vector<std::byte>(length),
      {job.slice, static_cast<std::uint32_t>(job.memory.length), job.registered, job.remote_key},
      lane->done};
  const std::uint64_t address = job.memory.address + lane->done;
  if (!process_of(job.session).read(address, piece.bytes)) {
    piece.source =
        is_exiting(job.session) ? wire::SourceState::exiting : wire::SourceState::unreadable;
  } else if (job.may_lend && lane->socket) {
    lent_bytes_ += length;
    piece.read_again = std::bind_front(read_lent, std::ref(process_of(job.session)),
                                       std::cref(*lane->socket), address);
  }
  if ((lane->done += length) == job.memory.length) {
    lane->done = 0;
    lane->jobs.pop_front();
    handle_soon([=, this] { engine_->slice_sent(machine, job.slice_ack); });
  }
  const Duration copy_time = length / copied_bytes_per_microsecond * 1us;
  lane->due += copy_time;
  if (!lane->jobs.empty()) {
    world_.timeline.after(copy_time, [=, this] {
      if (lane->socket || world_.now() - lane->due < longest_lag) return pump_soon(machine, lane);
      when_awake([=, this] { handle([=, this] { pump(machine, lane); }); });
    });
  }
  if (lane->socket) return world_.network.send(lane->socket, std::move(piece));
  on_piece(own_lane_, piece);
}

void Agent::on_piece(Connection& connection, const Segment& piece) {
  const wire::MachineId machine = connection.machine;
  if (connection.stuck) return;
  if (piece.offset == 0) {
    const auto expected = wires_[machine].expected.extract(piece.slice.slice);
    connection.landing = expected ? std::optional{expected.mapped()} : std::nullopt;
    connection.outcome = Cause::none;
    connection.held.clear();
    const bool may_be_given_up = machine != self_ || recalled_slices_.erase(piece.slice.slice) == 1;
    world_.timeline.require(expected ? expected.mapped().memory.length == piece.slice.length &&
                                           expected.mapped().remote_key == piece.slice.remote_key
                                     : may_be_given_up,
                            "contract: site {} got a slice unlike what it expected", site_);
  }
  if (!connection.landing) return;
  const core::SliceJob& job = *connection.landing;
  if (piece.source == wire::SourceState::unreadable) connection.outcome = Cause::message_withdrawn;
  if (piece.source == wire::SourceState::exiting) connection.outcome = Cause::peer_died;
  const bool last = piece.offset + piece.bytes.size() == piece.slice.length;
  const auto sticks = [&] {
    const Process& target = process_of(job.session);
    return machine != self_ &&
           (is_slow(target, Slow::lane) || is_slow(target, Slow::unnoticed_lane));
  };
  bool written = true;
  if (!job.guarded) {
    if (sticks()) return get_stuck(connection, piece.offset, piece.bytes);
    written = process_of(job.session).write(job.memory.address + piece.offset, piece.bytes);
  } else {
    connection.held.insert(connection.held.end(), piece.bytes.begin(), piece.bytes.end());
    if (last && connection.outcome == Cause::none) {
      if (sticks()) return get_stuck(connection, 0, connection.held);
      written = process_of(job.session).write(job.memory.address, connection.held);
      if (written) stored_bytes_[job.slice] = connection.held.size();
    }
  }
  if (!written && connection.outcome == Cause::none) connection.outcome = Cause::bad_buffer;
  if (!last) return;
  wires_[machine].exposed.erase(job.slice);
  handle_soon([this, machine, header = piece.slice, outcome = connection.outcome] {
    engine_->slice_landed(machine, header.slice, outcome, header.registered != 0);
  });
}

/// A lane that is stuck goes with its connection, and its last store lands when the holdup ends.
void Agent::get_stuck(Connection& lane, std::uint64_t offset, const std::vector<std::byte>& bytes) {
  const core::SliceJob job = *lane.landing;
  Process& target = process_of(job.session);
  target.stuck_at = world_.moment();
  const auto strand = [this, &target, job, offset, bytes, machine = lane.machine] {
    stranded_targets_.insert(job.slice);
    if (!target.is_exposed(job.memory.address))
      target.stuck_buffers[target.holdups.size()] = {job.memory.address};
    begin_holdup(target, [=, this, &target] {
      const bool written = target.write(job.memory.address + offset, bytes);
      if (written && job.guarded) stored_bytes_[job.slice] = bytes.size();
      target.late_copy_began.reset();
      stranded_targets_.erase(job.slice);
      engine_->slice_released(machine, job.slice);
    });
  };
  if (holdups_.at(&target).slow == Slow::lane) {
    strand();
    return find_stuck(lane.machine);
  }
  lane.stuck = [this, &target, strand] {
    // If the holdup has been called off meanwhile, the slice is merely interrupted.
    const auto holdup = holdups_.find(&target);
    if (holdup != holdups_.end() && !holdup->second.rest) strand();
  };
  world_.timeline.after(time_to_find_stuck, [this, machine = lane.machine, socket = lane.socket] {
    handle_soon([=, this] {
      if (std::ranges::count(connections_, socket, &Connection::socket) > 0) find_stuck(machine);
    });
  });
}

/// Its last read comes when the holdup ends, so the memory must still be lent then.
void Agent::get_stuck_in_source(wire::MachineId machine, const core::SliceJob& job) {
  Process& source = process_of(job.session);
  stranded_sources_.insert(job.slice_ack);
  source.stuck_buffers[source.holdups.size()] = {job.memory.address};
  begin_holdup(source, [=, this, &source] {
    std::vector<std::byte> bytes(job.memory.length);
    source.read(job.memory.address, bytes);
    stranded_sources_.erase(job.slice_ack);
    engine_->slice_sent(machine, job.slice_ack);
  });
  find_stuck(machine);
}

void Agent::find_stuck(wire::MachineId machine) {
  world_.note_reset(site_, world_.agent_believed(*this, machine).site());
  engine_->connection_broke(machine);
}

}  // namespace orrery::sim
