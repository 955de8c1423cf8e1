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

void NetworkDriver::tick(Instant now) {
  backend_->tick(now);
  streams_.trim();
}

void NetworkDriver::on_event(const net::Event& event) {
  using Kind = net::Event::Kind;
  const wire::MachineId machine = event.machine;
  switch (event.kind) {
    case Kind::dialled: return streams_.open(machine, true);
    case Kind::accepted: return streams_.open(machine, false);
    case Kind::closed: return streams_.close(machine);
    case Kind::received: return streams_.take_frames(machine);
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
