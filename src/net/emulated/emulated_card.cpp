#include "net/emulated/emulated_card.hpp"

#include <algorithm>

namespace orrery::net {
namespace {

/// How far the control streams may run ahead of the port, as in a card's own queue.
constexpr Duration queue_depth = 500us;

}  // namespace

void EmulatedCard::attach(Listener& listener, Client& client, BulkLanes& lanes) {
  user_ = &listener;
  lanes.throttle(outward_, inward_);
  TcpNetwork::attach(*this, client, lanes);
}

bool EmulatedCard::poll() {
  const bool had_due = queue_.poll();
  return TcpNetwork::poll() || had_due;
}

bool EmulatedCard::prepare_to_sleep() {
  queue_.arm();
  return TcpNetwork::prepare_to_sleep();
}

/// The connection's handshake and the proof of the secret take a round trip each.
void EmulatedCard::start_dial(const wire::NetworkAddress& address, const wire::Greeting& greeting,
                              Acceptor::Errand errand) {
  queue_.push(Clock::now() + 4 * profile_.latency, errand.machine,
              [=, this] { TcpNetwork::start_dial(address, greeting, errand); });
}

std::size_t EmulatedCard::transmit(wire::MachineId machine, ByteView bytes) {
  if (awaits_room(machine)) return 0;
  bytes = bytes.first(admit(machine, bytes.size()));
  if (bytes.empty()) return 0;
  const std::size_t sent = TcpNetwork::transmit(machine, bytes);
  outward_->carry_urgently(sent, Clock::now());
  return sent;
}

/// Returns how much of a control stream the port takes now. If not all, `writable` follows, once.
std::size_t EmulatedCard::admit(wire::MachineId machine, std::size_t bytes) {
  if (held_back_.contains(machine)) return 0;
  const std::size_t admitted = std::min(bytes, outward_->bytes_in(queue_depth));
  const Instant now = Clock::now();
  const Instant room_at = outward_->free_for_urgent_at() - queue_depth;
  if (room_at <= now && admitted == bytes) return bytes;

  held_back_.insert(machine);
  queue_.push(std::max(room_at, now), machine, [this, machine] {
    held_back_.erase(machine);
    user_->on_event({Event::Kind::writable, machine});
  });
  return room_at <= now ? admitted : 0;
}

void EmulatedCard::disconnect(wire::MachineId machine) {
  queue_.drop(machine);
  held_back_.erase(machine);
  TcpNetwork::disconnect(machine);
  for (const wire::SliceId slice : std::exchange(exposed_[machine], {})) revoke(machine, slice);
}

/// A region is registered beside the slices, as it would be in a call of the rank's own.
std::optional<core::MemoryKey> EmulatedCard::register_memory(core::SessionId session,
                                                             wire::Extent memory,
                                                             core::MemoryUse use, Access rights) {
  const auto key = registrations_.add(session, memory, rights);
  if (!key) return std::nullopt;
  Registrations::Range& range = registrations_[*key];
  range.page_changes = client_->page_changes(session, memory);
  if (use == core::MemoryUse::region) {
    range.ready_at = Clock::now() + profile_.registration_time(memory.length);
    // This has the engine flushed then.
    queue_.push(*range.ready_at, std::nullopt, [] {});
  }
  return key;
}

core::KeyState EmulatedCard::state_of(core::MemoryKey key, Access needed) {
  const Registrations::Range& range = registrations_[key];
  return range.state(needed, client_->page_changes(range.session, range.memory), Clock::now());
}

/// Returns when all of the slice's keys are ready. The ranges that it is the first to use count as
/// one registration, and the card makes one at a time.
Instant EmulatedCard::use_keys(wire::MachineId machine, const core::SliceJob& job, Access needed) {
  ORRERY_INVARIANT(registrations_.allow(job, needed));
  Instant ready_at = Clock::now();
  std::uint64_t new_bytes = 0;
  for (const core::MemoryKey key : job.keys)
    new_bytes += registrations_[key].ready_at ? 0 : registrations_[key].memory.length;
  if (new_bytes > 0 && machine != self_) {
    ready_at = std::max(registers_until_, ready_at) + profile_.registration_time(new_bytes);
    registers_until_ = ready_at;
  }
  for (const core::MemoryKey key : job.keys) {
    std::optional<Instant>& own = registrations_[key].ready_at;
    own = own.value_or(ready_at);
    ready_at = std::max(ready_at, *own);
  }
  return ready_at;
}

std::optional<core::Opening> EmulatedCard::expect_slice(wire::MachineId machine,
                                                        const core::SliceJob& job) {
  const Instant ready_at = use_keys(machine, job, Access::write);
  if (machine == self_) return TcpNetwork::expect_slice(machine, job);
  if (job.registered && !job.guarded) exposed_[machine].insert(job.slice);
  core::SliceJob keyed = job;
  keyed.remote_key = {++last_remote_key_.value};
  const auto opening = TcpNetwork::expect_slice(machine, keyed);
  if (ready_at <= Clock::now()) return opening;
  report_at(ready_at, {.kind = Event::Kind::opened,
                       .machine = machine,
                       .number = job.slice.value,
                       .opening = opening.value()});
  return std::nullopt;
}

/// A slice starts to arrive once its source is registered, and the latency has passed.
void EmulatedCard::send_slice(wire::MachineId machine, const core::SliceJob& job) {
  const Instant ready_at = use_keys(machine, job, Access::read);
  if (machine == self_) return TcpNetwork::send_slice(machine, job);
  queue_.push(ready_at + profile_.latency, machine,
              [=, this] { TcpNetwork::send_slice(machine, job); });
}

void EmulatedCard::forget_slice(wire::MachineId machine, wire::SliceId slice) {
  exposed_[machine].contains(slice) ? revoke(machine, slice)
                                    : TcpNetwork::forget_slice(machine, slice);
}

bool EmulatedCard::discard_slice(wire::MachineId machine, wire::SliceId slice) {
  return !exposed_[machine].contains(slice) && TcpNetwork::discard_slice(machine, slice);
}

/// It takes as long as the shortest registration. A lane that is stranded reports for itself.
void EmulatedCard::revoke(wire::MachineId machine, wire::SliceId slice) {
  if (still_stores(slice) || !revoking_.insert(slice).second) return;
  queue_.push(Clock::now() + profile_.per_registration, std::nullopt, [=, this] {
    if (exposed_[machine].erase(slice) == 1) TcpNetwork::forget_slice(machine, slice);
    if (revoking_.erase(slice) == 1 && !still_stores(slice))
      user_->on_event({Event::Kind::released, machine, slice.value});
  });
}

/// The end of a connection must not overtake the bytes that came before it.
void EmulatedCard::on_event(const Event& event) {
  if (event.machine == self_) return user_->on_event(event);
  switch (event.kind) {
    case Event::Kind::received: {
      const ByteView bytes = arrived_.bytes();
      return queue_.push(arrival_of(bytes.size()), event.machine,
                         [this, event, copy = std::vector(bytes.begin(), bytes.end())] {
                           user_->stream_buffer(event.machine).append(copy);
                           user_->on_event(event);
                         });
    }
    case Event::Kind::ended: stop_reading(event.machine); [[fallthrough]];
    case Event::Kind::stream_damaged:
    case Event::Kind::broke: return report_at(arrival_of(0), event);
    case Event::Kind::landed:
      exposed_[event.machine].erase({event.number});
      return report_at(std::max(event.carried_at, Clock::now()), event);
    case Event::Kind::released: revoking_.erase({event.number}); [[fallthrough]];
    default: user_->on_event(event);
  }
}

void EmulatedCard::on_datagram(ByteView bytes) {
  queue_.push(Clock::now() + profile_.latency, std::nullopt,
              [this, copy = std::vector(bytes.begin(), bytes.end())] { user_->on_datagram(copy); });
}

ByteQueue& EmulatedCard::stream_buffer(wire::MachineId /*machine*/) {
  arrived_.clear();
  return arrived_;
}

Instant EmulatedCard::arrival_of(std::size_t stream_bytes) {
  return inward_->carry_urgently(stream_bytes, Clock::now()) + profile_.latency;
}

void EmulatedCard::report_at(Instant due_at, const Event& event) {
  queue_.push(due_at, event.machine, [this, event] { user_->on_event(event); });
}

}  // namespace orrery::net
