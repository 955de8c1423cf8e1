#include "core/transfer/access_responder.hpp"

#include "base/prefetch.hpp"
#include "core/endpoint/lasting_loss.hpp"
#include "wire/contexts.hpp"

namespace orrery::core {
namespace {

Access needed_for(wire::AccessMode mode) {
  using enum wire::AccessMode;
  if (mode == read || mode == load) return Access::read;
  return mode == write || mode == accumulate || mode == store ? Access::write : Access::read_write;
}

/// Whether the owner has had the address of a successor to the peer that this stream speaks for.
bool has_known_successor(const Endpoint& owner, const Machine& machine, wire::PeerId peer) {
  const PeerRecord& record = owner.peers[peer];
  if (record.named_successor && peer.slot.value < machine.members.size() &&
      wire::is_later(*record.named_successor, machine.members[peer.slot].incarnation)) {
    return true;
  }
  return owner.knows_later_seat_than(machine.agent_id) ||
         (record.later_start && record.later_start->succeeds(machine.agent_id));
}

bool is_word(wire::Extent memory) {
  return (memory.length == 4 || memory.length == 8) && memory.address % memory.length == 0;
}

}  // namespace

bool AccessResponder::receive(Machine& machine, const wire::AccessFrame& frame, ByteView payload) {
  if (frame.mode > wire::AccessMode::try_context ||
      (frame.mode == wire::AccessMode::read && frame.length > wire::payload_limit)) {
    return false;
  }
  const Endpoint* target = endpoints_.in(frame.target);
  if (target != nullptr && target->copies.is_in_flight() &&
      endpoints_.copies().bytes_of_accesses(*target, {machine.id, frame.source}) >
          waiting_bytes_limit) {
    return false;
  }
  if (frame.proposal == Protocol::eager && frame.mode < wire::AccessMode::close_context)
    environment_.accessed_at = environment_.now;
  if (const std::optional<Cause> cause = perform(machine, frame, payload)) {
    links_.reply(machine, wire::FinishFrame{.cause = *cause,
                                            .protocol = Protocol::eager,
                                            .sequence = {machine.link.received}});
  }
  return true;
}

void AccessResponder::end_accesses(wire::PeerRange origins, Endpoint& target, Cause cause) {
  if (pending_.empty() && !puller_.has_transfers_from(origins.first.machine)) return;
  // On `peer_died`, the origin's agent ends the access with the cause for which it has aborted it.
  const bool is_aborted_there = cause != Cause::bad_key && cause != Cause::self_stopped;
  for (const wire::PeerId origin : origins.each()) {
    puller_.end_writes(origin, target, cause);
    if (pending_.empty()) continue;
    refuse(
        target, endpoints_.copies().cancel_accesses(target, *this, origin),
        [&](PoolIndex token) { return pending_[token].origin == origin; },
        is_aborted_there ? Cause::peer_died : as_seen_by_peer(cause));
  }
}

void AccessResponder::abort(Endpoint& target, Cause cause) {
  cancel(
      target, [](PoolIndex) { return true; }, as_seen_by_peer(cause));
}

void AccessResponder::note_withdrawal(Endpoint& target, Key key) {
  cancel(
      target, [&](PoolIndex token) { return pending_[token].key == key; }, Cause::bad_key);
}

void AccessResponder::abort(const Machine& machine) {
  if (pending_.empty()) return;
  for (PoolIndex token = 0; token < pending_.extent(); ++token) {
    if (pending_[token].machine == &machine) pending_[token].machine = nullptr;
  }
  const auto is_unheard = [&](PoolIndex token) { return pending_[token].machine == nullptr; };
  endpoints_.for_each(
      [&](Endpoint& target) { cancel(target, is_unheard, Cause::peer_unreachable); });
}

void AccessResponder::retry_busy() {
  for (const PoolIndex token : busy_) {
    const Pending& access = pending_[token];
    endpoints_.copies().update(*access.target, {this, token, access.origin, true}, access.atomic);
  }
  busy_.clear();
}

std::optional<Cause> AccessResponder::perform(Machine& machine, const wire::AccessFrame& frame,
                                              ByteView payload) {
  const auto owner = endpoints_.addressed(frame.target, frame.life);
  if (!owner) return owner.error();
  if (frame.mode >= wire::AccessMode::close_context) return touch_context(machine, **owner, frame);
  const auto memory = locate(machine, **owner, frame);
  if (!memory) return memory.error();
  if (frame.mode > wire::AccessMode::write && !is_word(*memory)) return Cause::bad_argument;
  if (frame.mode == wire::AccessMode::write && frame.proposal != Protocol::eager) {
    start_large_write(machine, **owner, *memory, frame);
    return std::nullopt;
  }
  if (memory->length == 0) return Cause::none;
  queue_copy(machine, **owner, *memory, frame, payload);
  return std::nullopt;
}

/// The memory of an access, if it is allowed.
tl::expected<wire::Extent, Cause> AccessResponder::locate(const Machine& machine, Endpoint& owner,
                                                          const wire::AccessFrame& frame) {
  const wire::PeerId origin{machine.id, frame.source};
  // Its agent has aborted the access by now, and ends it with the cause of that.
  if (const Member* source = directory_.find(origin);
      source != nullptr && (source->evicted || source->stream_is_behind)) {
    return tl::unexpected(Cause::peer_died);
  }
  // A zombie may wait for the answer, and no event would explain an error that blames its peer.
  if (has_known_successor(owner, machine, origin)) return tl::unexpected(Cause::bad_key);
  // No region has that key. The provider asks with it whether it is kept lost.
  if (frame.key.value == 0 && keeps_lost(owner, origin))
    return tl::unexpected(Cause::peer_unreachable);
  return regions_.locate(owner, frame.key, frame.offset, frame.length, needed_for(frame.mode));
}

std::optional<Cause> AccessResponder::touch_context(Machine& machine, Endpoint& owner,
                                                    const wire::AccessFrame& frame) {
  const Context context{static_cast<std::uint32_t>(frame.key.value)};
  if (context.value < wire::private_contexts) return Cause::bad_argument;
  if (frame.mode == wire::AccessMode::close_context) {
    receiver_.close_context_for_peer(owner, context, frame.operand);
    return Cause::none;
  }
  const auto closed = owner.breakage(context, {frame.operand});
  if (!closed) return Cause::none;
  links_.reply(machine, wire::FinishFrame{.cause = Cause::group_broken,
                                          .sequence = {machine.link.received},
                                          .value = *closed});
  return std::nullopt;
}

void AccessResponder::start_large_write(Machine& machine, Endpoint& owner, wire::Extent memory,
                                        const wire::AccessFrame& frame) {
  const Member* origin = directory_.find({machine.id, frame.source});
  puller_.start({.purpose = Pull::Purpose::write,
                 .proposal = frame.proposal,
                 .endpoint = &owner,
                 .target = memory,
                 .report = {.peer = {machine.id, frame.source},
                            .incarnation = origin != nullptr ? origin->incarnation : Incarnation{}},
                 .sequence = {machine.link.received},
                 .key = frame.key});
}

void AccessResponder::queue_copy(Machine& machine, Endpoint& owner, wire::Extent memory,
                                 const wire::AccessFrame& frame, ByteView payload) {
  const Pending access{.machine = &machine,
                       .target = &owner,
                       .origin = {machine.id, frame.source},
                       .sequence = {machine.link.received},
                       .key = frame.key,
                       .atomic = {frame.mode, memory, frame.operand, frame.expected}};
  regions_.hold(frame.key);
  CopyQueue& copies = endpoints_.copies();
  const CopyOrder order{this, pending_.add(access), access.origin, true};
  if (frame.mode == wire::AccessMode::read) return copies.read(owner, order, memory);
  if (frame.mode != wire::AccessMode::write) return copies.update(owner, order, access.atomic);
  environment_.count_received(Protocol::eager, payload.size(), false);
  copy_bytes(copies.write(owner, order, memory).data(), payload);
}

void AccessResponder::copied(Endpoint& endpoint, PoolIndex token, const Copy& copy) {
  switch (copy.outcome) {
    case Copy::Outcome::done:
      return answer(token, Cause::none, copy.found,
                    copy.kind == Copy::Kind::read ? copy.bytes : ByteView{});
    case Copy::Outcome::failed: return answer(token, environment_.fault_in(*endpoint.session));
    case Copy::Outcome::busy:
      if (pending_[token].refusal != Cause::none) return answer(token, pending_[token].refusal);
      if (copy.kind == Copy::Kind::update) return busy_.push_back(token);
      return endpoints_.copies().read(endpoint, {this, token, pending_[token].origin, true},
                                      pending_[token].atomic.word);
  }
}

void AccessResponder::cancel(Endpoint& target, CopyQueue::Chosen chosen, Cause cause) {
  if (pending_.empty()) return;
  refuse(target, endpoints_.copies().cancel(target, *this, chosen), chosen, cause);
}

/// Answers the `cancelled` accesses, and keeps the target's other `chosen` ones from being retried.
void AccessResponder::refuse(Endpoint& target, std::vector<PoolIndex> cancelled,
                             CopyQueue::Chosen chosen, Cause cause) {
  for (const PoolIndex token : endpoints_.copies().in_flight(target, *this)) {
    if (chosen(token)) pending_[token].refusal = cause;
  }
  std::erase_if(busy_, [&](PoolIndex token) {
    const bool is_meant = pending_[token].target == &target && chosen(token);
    if (is_meant) cancelled.push_back(token);
    return is_meant;
  });
  for (const PoolIndex token : cancelled) answer(token, cause);
}

void AccessResponder::answer(PoolIndex token, Cause cause, std::uint64_t value, ByteView bytes) {
  const Pending& access = pending_[token];
  if (access.machine != nullptr) {
    const wire::FinishFrame frame{.cause = cause,
                                  .protocol = Protocol::eager,
                                  .length = static_cast<std::uint32_t>(bytes.size()),
                                  .sequence = access.sequence,
                                  .value = value};
    const ByteSpan room = links_.stream_to(*access.machine).append(frame);
    prefetch_ahead_of_writer(room.data(), sizeof(frame) + room.size());
    copy_bytes(room.data(), bytes);
  }
  regions_.release(access.key);
  pending_.remove(token);
}

}  // namespace orrery::core
