#include "agent/network_driver.hpp"

#include "ipc/page_changes.hpp"

namespace orrery::agent {

NetworkDriver::NetworkDriver(std::unique_ptr<net::Backend> backend, core::Engine& engine,
                             net::BulkLanes& bulk_lanes, Sessions& sessions)
    : backend_(std::move(backend)), engine_(engine), bulk_lanes_(bulk_lanes), sessions_(sessions) {
  backend_->attach(*this, *this, bulk_lanes_);
}

bool NetworkDriver::take_results() {
  if (!backend_->poll()) return false;
  engine_.statistics().staged_bytes = bulk_lanes_.board().staged_bytes;
  return true;
}

/// Trimming after each read would have a burst allocate, and fault in, a buffer for every payload.
void NetworkDriver::tick(Instant now) {
  constexpr std::size_t idle_buffer_bytes = 32 * kibibyte;
  backend_->tick(now);
  for (Stream& stream : streams_) stream.rest.trim(idle_buffer_bytes);
}

/// The engine may drop the connection while it reads, so the bytes are kept apart from the stream.
ByteQueue& NetworkDriver::stream_buffer(wire::MachineId machine) {
  reading_.clear();
  reading_.append(stream_of(machine).rest.bytes());
  return reading_;
}

void NetworkDriver::take_frames(wire::MachineId machine) {
  const std::uint64_t serial = stream_of(machine).serial;
  ByteView bytes = reading_.bytes();
  if (stream_of(machine).awaits_hello) {
    if (const auto hello = take<wire::Hello>(bytes)) {
      stream_of(machine).awaits_hello = false;
      engine_.answered(machine, *hello);
    }
  }
  bytes = bytes.subspan(engine_.receive(machine, bytes));
  Stream& stream = stream_of(machine);
  if (stream.serial != serial) return;
  stream.rest.clear();
  stream.rest.append(bytes);
  if (engine_.left_frames_unread() && !std::exchange(stream.has_unread_frames, true))
    unread_.push_back(machine);
}

void NetworkDriver::resume_reading() {
  const wire::MachineId machine = unread_.front();
  unread_.pop_front();
  if (!std::exchange(stream_of(machine).has_unread_frames, false)) return;
  stream_buffer(machine);
  take_frames(machine);
}

void NetworkDriver::on_event(const net::Event& event) {
  using Kind = net::Event::Kind;
  const wire::MachineId machine = event.machine;
  switch (event.kind) {
    case Kind::dialled:
    case Kind::accepted:
    case Kind::closed:
      stream_of(machine) = {.awaits_hello = event.kind == Kind::dialled, .serial = ++last_serial_};
      return;
    case Kind::received: return take_frames(machine);
    case Kind::writable: return engine_.writable(machine);
    case Kind::stream_damaged: return engine_.stream_was_damaged(machine);
    case Kind::lane_damaged: return engine_.lane_was_damaged(machine);
    case Kind::ended:
    case Kind::broke: return engine_.connection_broke(machine);
    case Kind::opened: return engine_.slice_opened(machine, {event.number}, event.opening);
    case Kind::sent: return engine_.slice_sent(machine, event.number);
    case Kind::landed:
      return engine_.slice_landed(machine, {event.number}, event.cause, event.source_registered);
    case Kind::released: return engine_.slice_released(machine, {event.number});
    case Kind::stuck: return engine_.slice_is_stuck({event.number});
  }
}

std::optional<net::Client::Accepted> NetworkDriver::accept(const wire::Greeting& greeting) {
  const auto accepted = engine_.accept(greeting);
  if (!accepted) return std::nullopt;
  return Accepted{accepted->machine, accepted->answer};
}

std::vector<std::byte> NetworkDriver::answer(wire::Purpose purpose) {
  return purpose == wire::Purpose::table ? engine_.current_table().by_machine().encode()
                                         : engine_.snapshot().encode();
}

/// The agent keeps no copy of the socket, as it fences the connection by its marks.
void NetworkDriver::hand_over(const Descriptor& socket, const wire::Greeting& greeting,
                              std::optional<wire::MachineId> dialled) {
  engine_.direct_connected(greeting, dialled, [&](core::SessionId session, std::uint64_t serial) {
    return sessions_[session].hand_over(serial, std::array{socket.get()});
  });
}

std::uint64_t NetworkDriver::page_changes(core::SessionId session, wire::Extent memory) {
  const ipc::RankMemory& rank = sessions_[session].memory;
  return ipc::PageChanges(rank.arena()->bytes()).within(memory, rank.arena_address());
}

net::SliceEnd NetworkDriver::end_of(const core::SliceJob& job) {
  began_slice_ = true;
  Session& session = sessions_[job.session];
  return {job, &session.memory, &session.couriers, &session.late_users};
}

}  // namespace orrery::agent
