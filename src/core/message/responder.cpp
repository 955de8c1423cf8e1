#include "core/message/responder.hpp"

#include "core/endpoint/lasting_loss.hpp"
#include "wire/contexts.hpp"

namespace orrery::core {
namespace {

Access needed_for(wire::AccessMode mode) {
  using enum wire::AccessMode;
  if (mode == read || mode == load) return Access::read;
  return mode == write || mode == accumulate || mode == store ? Access::write : Access::read_write;
}

/// The receiver no longer waits for what it asked on an earlier connection, so it might finish the
/// send while that slice is still on its way.
bool will_be_confirmed(const Machine& machine, const wire::FetchFrame& frame) {
  return frame.confirms == machine.link.connection_mark();
}

/// Whether the owner has had the address of a successor to the peer that this stream speaks for.
bool has_known_successor(const Endpoint& owner, const Machine& machine, wire::PeerId peer) {
  const auto named = owner.named_successors.find(peer);
  if (named != owner.named_successors.end() && peer.slot.value < machine.members.size() &&
      wire::is_later(named->second, machine.members[peer.slot.value].incarnation)) {
    return true;
  }
  const auto later = owner.later_starts.find(peer);
  return later != owner.later_starts.end() && later->second.succeeds(machine.agent_id);
}

bool is_far(const Machine& machine) {
  return machine.lease.round_trip() > long_round_trip;
}

/// Those in the WaitingRoom are always first after a holdup, so one that can't wait there needs a
/// turn of its own.
Rota::Party accessor(const Machine& machine, const wire::AccessFrame& frame) {
  const bool is_apart = frame.proposal != Protocol::eager && is_far(machine);
  return {is_apart ? Rota::Need::fetched_writes : Rota::Need::accesses, {machine.id, frame.source}};
}

}  // namespace

Responder::Responder(Environment& environment, Directory& directory, Links& links,
                     Endpoints& endpoints, PinCache& pins, Regions& regions, Sender& sender,
                     EgressScheduler& egress, Puller& puller, Receiver& receiver, Rota& rota)
    : environment_(environment),
      directory_(directory),
      links_(links),
      endpoints_(endpoints),
      pins_(pins),
      regions_(regions),
      sender_(sender),
      egress_(egress),
      puller_(puller),
      receiver_(receiver),
      rota_(rota) {}

bool Responder::receive(Machine& machine, const wire::FetchFrame& frame) {
  const bool in_stream = frame.protocol == Protocol::eager;
  if ((frame.length == 0 && !in_stream) ||
      frame.length > (in_stream ? wire::payload_limit : wire::slice_limit) ||
      frame.length > frame.reach || (!in_stream && on_lanes_[machine.id].size() >= slice_limit)) {
    return false;
  }
  if (in_stream && frame.transfers == wire::collecting)
    return collections_.offer({&machine, frame});
  if (in_stream && frame.length > 0 && !directory_.is_self(machine))
    return answer_in_turn(machine, frame);
  serve(machine, frame);
  return true;
}

void Responder::flush() {
  collections_.flush(environment_.now, [&](Machine& machine, const wire::FetchFrame& frame) {
    serve(machine, frame);
  });
  BatchLimit batch_limit(environment_.host);
  while (!listed_.empty()) {
    // Only by offering a connection what has been written is it known whether it takes more.
    links_.flush(false);
    if (!answer_waiting(batch_limit)) break;
  }
  BatchLimit for_waiters(environment_.host);
  waiting_room_.offer(for_waiters, [&](wire::MachineId machine, const WaitingRoom::Waiter& waiter) {
    return resume(directory_[machine], waiter);
  });
  out_of_time_ = batch_limit.is_over() || for_waiters.is_over();
}

void Responder::abort(const Machine& machine) {
  collections_.abort(machine);
  waiting_room_.drop(machine.id);
  answers_.erase(machine.id);
  std::erase(listed_, &machine);
}

bool Responder::answer_in_turn(Machine& machine, const wire::FetchFrame& frame) {
  AnswerQueue& queue = answers_[machine.id];
  if (!queue.empty()) return queue.push(frame);
  if (!queue.has_room_in(machine.link.stream)) {
    listed_.push_back(&machine);
    return queue.push(frame);
  }
  answer(machine, queue, frame);
  return true;
}

/// Gives each machine one turn. False if nothing could be answered.
bool Responder::answer_waiting(BatchLimit& batch_limit) {
  bool answered = false;
  for (std::size_t turns = listed_.size(); turns > 0 && !batch_limit.is_over(); --turns) {
    Machine& machine = *listed_.front();
    listed_.pop_front();
    AnswerQueue& queue = answers_.at(machine.id);
    while (!queue.empty() && queue.has_room_in(machine.link.stream) && batch_limit.admits()) {
      answer(machine, queue, queue.pop());
      answered = true;
    }
    if (!queue.empty()) listed_.push_back(&machine);
  }
  return answered;
}

void Responder::answer(Machine& machine, AnswerQueue& queue, const wire::FetchFrame& frame) {
  const std::uint64_t start = machine.link.stream.end();
  serve(machine, frame);
  queue.note_written(start, machine.link.stream.end());
}

void Responder::serve(Machine& machine, const wire::FetchFrame& frame) {
  const bool in_stream = frame.protocol == Protocol::eager;
  if (!in_stream && environment_.host.lacks_lanes(machine.id)) {
    return links_.reply(
        machine,
        wire::DataFrame{.cause = Cause::try_again, .lacks_lanes = 1, .slice = frame.slice});
  }
  const auto source = borrow(machine, frame);
  if (!source)
    return links_.reply(machine, wire::DataFrame{.cause = source.error(), .slice = frame.slice});
  const Rota::Party party = party_of(machine, frame, source->session);
  if (frame.length > 0 && !rota_.admits(source->session, party)) {
    links_.reply(machine, wire::DataFrame{.cause = Cause::try_again, .slice = frame.slice});
    give_back(*source);
  } else if (in_stream) {
    const wire::DataFrame data{.length = frame.length, .slice = frame.slice};
    const bool read = links_.stream_to(machine).try_append(data, [&](ByteSpan payload) {
      return source->operation != no_index
                 ? sender_.read(source->operation, source->memory.address, payload)
                 : environment_.host.read(source->session, source->memory.address, payload);
    });
    if (read && frame.transfers == wire::collecting && source->operation != no_index)
      sender_.await_collection(source->operation);
    if (!read) {
      const Cause cause = environment_.host.is_held_up(source->session)
                              ? Cause::try_again
                              : environment_.fault_in(source->session, Cause::message_withdrawn);
      if (cause == Cause::try_again) {
        rota_.note_slow(source->session, party);
        rota_.note_put_off(source->session, party);
      }
      links_.reply(machine, wire::DataFrame{.cause = cause, .slice = frame.slice});
    }
    give_back(*source);
  } else {
    send_on_lane(machine, frame, *source);
  }
}

/// A read that a holdup refuses in the stream comes back for a lane, so that is whom to wait for.
Rota::Party Responder::party_of(const Machine& machine, const wire::FetchFrame& frame,
                                SessionId session) const {
  Host& host = environment_.host;
  const bool needs_lane =
      frame.protocol != Protocol::eager ||
      (frame.owner != wire::no_slot && host.is_held_up(session) && !host.lacks_lanes(machine.id));
  return {needs_lane ? Rota::Need::lane_fetches : Rota::Need::stream_fetches, {machine.id}};
}

bool Responder::receive(Machine& machine, const wire::AccessFrame& frame, ByteView payload) {
  if (frame.mode > wire::AccessMode::try_context ||
      (frame.mode == wire::AccessMode::read && frame.length > wire::payload_limit)) {
    return false;
  }
  if (frame.proposal == Protocol::eager && frame.mode < wire::AccessMode::close_context)
    environment_.accessed_at = environment_.now;
  finish(machine, {machine.link.received}, perform(machine, frame, payload));
  return true;
}

void Responder::finish(Machine& machine, wire::SequenceNumber sequence,
                       std::optional<Cause> cause) {
  if (!cause) return;
  links_.reply(machine, wire::FinishFrame{
                            .cause = *cause, .protocol = Protocol::eager, .sequence = sequence});
}

void Responder::sent(wire::MachineId machine, std::uint64_t slice_ack) {
  if (const auto source = on_lanes_[machine].extract(slice_ack)) give_back(source.mapped());
}

void Responder::answer_late(SessionId session, bool succeeded, ByteView bytes_read) {
  const auto found = late_answers_.extract(session);
  if (!found) return;
  LateAnswer& late = found.mapped();
  if (late.machine != nullptr && succeeded) {
    if (late.atomic_address) late.answer.value = take<std::uint64_t>(bytes_read).value();
    const ByteSpan payload = links_.stream_to(*late.machine).append(late.answer);
    copy_bytes(payload.data(), bytes_read.first(payload.size()));
  } else if (late.machine != nullptr) {
    links_.reply(*late.machine, wire::FinishFrame{.cause = environment_.fault_in(session),
                                                  .protocol = Protocol::eager,
                                                  .sequence = late.answer.sequence});
  }
  regions_.release(late.key);
}

void Responder::forget_late_answers(const Machine& machine) {
  for (auto& [session, late] : late_answers_) {
    if (late.machine == &machine) late.machine = nullptr;
  }
}

void Responder::interrupt(wire::MachineId machine) {
  egress_.interrupt(machine);
  const auto dropped = on_lanes_.extract(machine);
  if (!dropped) return;
  for (const auto& [slice_ack, source] : dropped.mapped()) give_back(source);
}

void Responder::collect_readers(const Endpoint& endpoint,
                                std::set<wire::MachineId>& machines) const {
  for (const auto& [machine, sources] : on_lanes_) {
    for (const auto& [slice_ack, source] : sources) {
      if (source.session == endpoint.session) machines.insert(machine);
    }
  }
}

tl::expected<Responder::Source, Cause> Responder::borrow(Machine& machine,
                                                         const wire::FetchFrame& frame) {
  if (frame.owner == wire::no_slot) {
    const auto loan = sender_.lend(machine, {frame.source}, will_be_confirmed(machine, frame));
    if (!loan) return tl::unexpected(Cause::message_withdrawn);
    if (loan->memory.holds(frame.offset, frame.reach)) {
      return Source{loan->session, loan->memory.part(frame.offset, frame.length), loan->operation};
    }
    sender_.give_back(loan->operation);
    return tl::unexpected(Cause::out_of_bounds);
  }
  const auto owner = endpoints_.addressed(frame.owner, frame.life);
  if (!owner) return tl::unexpected(owner.error());
  const Key key{frame.source};
  const auto memory = regions_.locate(**owner, key, frame.offset, frame.reach, Access::read);
  if (!memory) return tl::unexpected(memory.error());
  regions_.hold(key);
  return Source{.session = *(*owner)->session, .memory = memory->part(0, frame.length), .key = key};
}

void Responder::give_back(const Source& source) {
  if (source.pinned) pins_.unpin(source.session, source.memory);
  if (source.operation != no_index) {
    sender_.give_back(source.operation);
  } else {
    regions_.release(source.key);
  }
}

void Responder::send_on_lane(Machine& machine, const wire::FetchFrame& frame, Source source) {
  SliceJob job{.slice = frame.slice,
               .slice_ack = ++last_slice_ack_,
               .session = source.session,
               .memory = source.memory,
               .registered = frame.protocol == Protocol::pull,
               .may_lend = will_be_confirmed(machine, frame) && source.operation != no_index,
               .is_constant = source.operation != no_index};
  // A region is registered for as long as it is exposed.
  if (job.registered && source.operation != no_index) {
    const auto registered_now = pins_.pin(source.session, source.memory);
    job.registered = source.pinned = registered_now.has_value();
    job.registered_now = registered_now.value_or(0);
  }
  on_lanes_[machine.id].emplace(job.slice_ack, source);
  egress_.offer(machine, job, frame);
}

std::optional<Cause> Responder::perform(Machine& machine, const wire::AccessFrame& frame,
                                        ByteView payload) {
  const auto owner = endpoints_.addressed(frame.target, frame.life);
  if (!owner) return owner.error();
  if (frame.mode >= wire::AccessMode::close_context) return touch_context(machine, **owner, frame);
  const auto memory = locate(machine, **owner, frame);
  if (!memory) return memory.error();
  if (!rota_.admits(*(*owner)->session, accessor(machine, frame)))
    return keep(machine, **owner, frame, payload) ? std::nullopt : std::optional{Cause::try_again};
  return take_turn(machine, **owner, *memory, {frame, payload, {machine.link.received}});
}

/// The memory of an access, if it is allowed.
tl::expected<wire::Extent, Cause> Responder::locate(const Machine& machine, Endpoint& owner,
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

/// For an access that has been put off. False if it must be refused.
bool Responder::keep(const Machine& machine, Endpoint& owner, const wire::AccessFrame& frame,
                     ByteView payload) {
  if (frame.proposal != Protocol::eager || !is_far(machine)) return false;
  const auto standing = standing_of(machine, owner, frame);
  return standing &&
         waiting_room_.add(
             machine.id,
             {frame, {machine.link.received}, *standing, {payload.begin(), payload.end()}});
}

/// Nothing unless the origin is in good standing with the owner.
std::optional<WaitingRoom::Standing> Responder::standing_of(const Machine& machine, Endpoint& owner,
                                                            const wire::AccessFrame& frame) {
  const wire::PeerId origin{machine.id, frame.source};
  const Member* source = directory_.find(origin);
  if (source == nullptr || !source->can_be_lost() || owner.quarantine(origin) != nullptr)
    return std::nullopt;
  return WaitingRoom::Standing{machine.link.connection_mark(), source->incarnation, source->life,
                               owner.last_serial};
}

/// False if it must go on waiting. After any news it is refused after all, as only its origin knows
/// whether it is still wanted.
bool Responder::resume(Machine& machine, const WaitingRoom::Waiter& waiter) {
  const wire::AccessFrame& frame = waiter.frame;
  const auto owner = endpoints_.addressed(frame.target, frame.life);
  const bool stands = owner && standing_of(machine, **owner, frame) == waiter.standing;
  const auto memory = stands ? locate(machine, **owner, frame) : tl::unexpected(Cause::try_again);
  if (!memory) {
    finish(machine, waiter.sequence, Cause::try_again);
    return true;
  }
  if (!rota_.admits(*(*owner)->session, accessor(machine, frame))) return false;
  finish(machine, waiter.sequence,
         take_turn(machine, **owner, *memory, {frame, waiter.payload, waiter.sequence}));
  return true;
}

std::optional<Cause> Responder::take_turn(Machine& machine, Endpoint& owner, wire::Extent memory,
                                          const Arrival& access) {
  const SessionId session = *owner.session;
  const std::optional<Cause> cause = touch(machine, owner, memory, access);
  if (environment_.host.is_held_up(session))
    rota_.note_slow(session, accessor(machine, access.frame));
  return cause;
}

std::optional<Cause> Responder::touch_context(Machine& machine, Endpoint& owner,
                                              const wire::AccessFrame& frame) {
  const Context context{static_cast<std::uint32_t>(frame.key.value)};
  if (context.value < wire::private_contexts) return Cause::bad_argument;
  if (frame.mode == wire::AccessMode::close_context) {
    receiver_.close_contexts(owner, {context, context, frame.operand});
    return Cause::none;
  }
  const auto closed = owner.breakage(context, {frame.operand});
  if (!closed) return Cause::none;
  links_.reply(machine, wire::FinishFrame{.cause = Cause::group_broken,
                                          .sequence = {machine.link.received},
                                          .value = *closed});
  return std::nullopt;
}

/// The access has been found to be allowed.
std::optional<Cause> Responder::touch(Machine& machine, Endpoint& owner, wire::Extent memory,
                                      const Arrival& access) {
  const wire::AccessFrame& frame = access.frame;
  const ByteView payload = access.payload;
  const SessionId session = *owner.session;
  wire::FinishFrame answer{.protocol = Protocol::eager, .sequence = access.sequence};

  if (frame.mode == wire::AccessMode::read) {
    answer.length = static_cast<std::uint32_t>(frame.length);
    const bool read = links_.stream_to(machine).try_append(answer, [&](ByteSpan bytes) {
      return environment_.host.read(session, memory.address, bytes);
    });
    return read ? std::nullopt : fail_or_await(session, {&machine, answer, frame.key});
  }
  if (frame.mode == wire::AccessMode::write && frame.proposal == Protocol::eager) {
    environment_.count_received(Protocol::eager, payload.size(), false);
    return environment_.host.write(session, memory.address, payload)
               ? Cause::none
               : fail_or_await_store(owner, frame.source, {&machine, answer, frame.key});
  }
  if (frame.mode == wire::AccessMode::write) {
    const Member* origin = directory_.find({machine.id, frame.source});
    puller_.start(
        {.purpose = Pull::Purpose::write,
         .proposal = frame.proposal,
         .endpoint = &owner,
         .target = memory,
         .report = {.peer = {machine.id, frame.source},
                    .incarnation = origin != nullptr ? origin->incarnation : Incarnation{}},
         .sequence = answer.sequence,
         .key = frame.key});
    return std::nullopt;
  }
  return apply_atomic(machine, owner, memory, frame, answer);
}

/// Every atomic on this machine's memory, local or remote, passes through here on one thread.
std::optional<Cause> Responder::apply_atomic(Machine& machine, Endpoint& owner, wire::Extent memory,
                                             const wire::AccessFrame& frame,
                                             wire::FinishFrame answer) {
  Host& host = environment_.host;
  const SessionId session = *owner.session;
  const std::uint64_t width = memory.length;
  if ((width != 4 && width != 8) || memory.address % width != 0) return Cause::bad_argument;
  if (may_overlap_late_atomic(session, memory.address)) return Cause::try_again;
  if (!host.update(session, {frame.mode, memory, frame.operand, frame.expected}, answer.value))
    return fail_or_await_store(owner, frame.source, {&machine, answer, frame.key, memory.address});
  links_.reply(machine, answer);
  return std::nullopt;
}

std::optional<Cause> Responder::fail_or_await(SessionId session, const LateAnswer& late) {
  if (!environment_.host.is_held_up(session)) return environment_.fault_in(session);
  regions_.hold(late.key);
  late_answers_.emplace(session, late);
  return std::nullopt;
}

std::optional<Cause> Responder::fail_or_await_store(Endpoint& owner, wire::Slot origin,
                                                    const LateAnswer& late) {
  const auto failure = fail_or_await(*owner.session, late);
  if (!failure) endpoints_.note_late_write(owner, {late.machine->id, origin});
  return failure;
}

/// Another endpoint may expose the same word, at any address that has the same place in its page.
bool Responder::may_overlap_late_atomic(SessionId session, std::uint64_t address) const {
  const auto word_of = [](std::uint64_t at) { return at / sizeof(at) * sizeof(at); };
  return std::ranges::any_of(late_answers_, [&](const auto& entry) {
    const std::optional<std::uint64_t> late = entry.second.atomic_address;
    return late && word_of(*late) % page_bytes == word_of(address) % page_bytes &&
           environment_.host.may_be_same_word(session, word_of(address), entry.first,
                                              word_of(*late));
  });
}

}  // namespace orrery::core
