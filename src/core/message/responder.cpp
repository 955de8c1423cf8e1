#include "core/message/responder.hpp"

namespace orrery::core {
namespace {

/// The receiver no longer waits for what it asked on an earlier connection, so it might finish the
/// send while that slice is still on its way.
bool will_be_confirmed(const Machine& machine, const wire::FetchFrame& frame) {
  return frame.confirms == machine.link.connection_mark();
}

}  // namespace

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
  if (!reads_.empty() && environment_.now >= next_review_) review_reads();
  collections_.flush(environment_.now, [&](Machine& machine, const wire::FetchFrame& frame) {
    serve(machine, frame);
  });
  BatchLimit batch_limit(environment_.host);
  while (!listed_.empty()) {
    // Only by offering a connection what has been written is it known whether it takes more.
    links_.flush(false);
    if (!answer_waiting(batch_limit)) break;
  }
  out_of_time_ = batch_limit.is_over();
}

void Responder::abort(const Machine& machine) {
  collections_.abort(machine);
  for (PoolIndex token = 0; token < reads_.extent(); ++token) {
    if (reads_[token].machine == &machine) reads_[token].machine = nullptr;
  }
  std::erase_if(late_reads_, [&](const auto& entry) { return entry.first.second == machine.id; });
  refused_.erase(machine.id);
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
  serve(machine, frame, true);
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
      serve(machine, queue.pop(), true);
      answered = true;
    }
    if (!queue.empty()) listed_.push_back(&machine);
  }
  return answered;
}

void Responder::serve(Machine& machine, const wire::FetchFrame& frame, bool is_paced) {
  const bool in_stream = frame.protocol == Protocol::eager;
  if (!in_stream && environment_.network.lacks_lanes(machine.id)) {
    return links_.reply(
        machine,
        wire::DataFrame{.cause = Cause::try_again, .lacks_lanes = 1, .slice = frame.slice});
  }
  const auto source = borrow(machine, frame);
  if (!source)
    return links_.reply(machine, wire::DataFrame{.cause = source.error(), .slice = frame.slice});
  if (!in_stream) {
    return source->owner->stranded_slices == 0 ? send_on_lane(machine, frame, *source)
                                               : refuse_for_now(machine, frame, *source);
  }
  const Read read{&machine, *source, frame, environment_.now, is_paced};
  const ByteView pooled = environment_.host.pooled(*source->owner->session, source->memory);
  if (pooled.size() == frame.length) {
    send_in_stream(read, pooled);
    return give_back(*source);
  }
  late_reads_.contains({source->owner, machine.id}) ? refuse_for_now(machine, frame, *source)
                                                    : queue_read(read);
}

void Responder::refuse_for_now(Machine& machine, const wire::FetchFrame& frame,
                               const Source& source) {
  links_.reply(machine, wire::DataFrame{.cause = Cause::try_again, .slice = frame.slice});
  refused_.insert(machine.id);
  give_back(source);
}

void Responder::invite_refused() {
  for (const wire::MachineId machine : std::exchange(refused_, {}))
    links_.reply(directory_[machine], wire::ResumeFrame{.resume = wire::Resume::retries});
}

void Responder::send_in_stream(const Read& read, ByteView bytes) {
  Stream& stream = links_.stream_to(*read.machine);
  const std::uint64_t start = stream.end();
  const wire::DataFrame data{.length = read.frame.length, .slice = read.frame.slice};
  copy_bytes(stream.append(data).data(), bytes);
  if (read.is_paced) answers_.at(read.machine->id).note_written(start, stream.end());
  if (read.frame.transfers == wire::collecting && read.source.operation != no_index)
    sender_.await_collection(read.source.operation);
}

void Responder::sent(wire::MachineId machine, std::uint64_t slice_ack) {
  if (const auto source = on_lanes_[machine].extract(slice_ack)) return give_back(source.mapped());
  const auto stranded = stranded_.extract(slice_ack);
  if (!stranded) return;
  ORRERY_INVARIANT(stranded.mapped().owner->stranded_slices > 0);
  --stranded.mapped().owner->stranded_slices;
  give_back(stranded.mapped());
  invite_refused();
}

void Responder::interrupt(wire::MachineId machine) {
  egress_.interrupt(machine);
  const auto dropped = on_lanes_.extract(machine);
  if (!dropped) return;
  for (auto& [slice_ack, source] : dropped.mapped()) {
    if (!environment_.network.still_reads(slice_ack)) {
      give_back(source);
      continue;
    }
    ++source.owner->stranded_slices;
    unpin(source);
    make_local(source);
    stranded_.emplace(slice_ack, source);
  }
}

void Responder::collect_readers(const Endpoint& endpoint,
                                std::set<wire::MachineId>& machines) const {
  for (const auto& [machine, sources] : on_lanes_) {
    for (const auto& [slice_ack, source] : sources) {
      if (source.owner == &endpoint) machines.insert(machine);
    }
  }
}

std::set<wire::MachineId> Responder::readers_of(const std::set<Key>& keys) const {
  std::set<wire::MachineId> machines;
  for (const auto& [machine, sources] : on_lanes_) {
    for (const auto& [slice_ack, source] : sources) {
      if (keys.contains(source.key)) machines.insert(machine);
    }
  }
  return machines;
}

void Responder::note_stuck(wire::SliceId slice) {
  for (auto& [slice_ack, source] : on_lanes_[directory_.self().id]) {
    if (source.slice == slice) unpin(source);
  }
}

void Responder::unpin(Source& source) {
  pins_.unpin(std::exchange(source.pins, {}));
}

tl::expected<Responder::Source, Cause> Responder::borrow(Machine& machine,
                                                         const wire::FetchFrame& frame) {
  if (frame.owner == wire::no_slot) {
    const auto loan = sender_.lend(machine, {frame.source}, will_be_confirmed(machine, frame));
    if (!loan) return tl::unexpected(Cause::message_withdrawn);
    if (loan->memory.holds(frame.offset, frame.reach)) {
      return Source{loan->endpoint, loan->memory.part(frame.offset, frame.length), loan->operation};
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
  return Source{.owner = *owner, .memory = memory->part(0, frame.length), .key = key};
}

void Responder::make_local(Source& source) {
  source.is_local = true;
  if (source.operation != no_index) sender_.note_local_loan(source.operation);
}

void Responder::give_back(const Source& source) {
  pins_.unpin(source.pins);
  if (source.operation != no_index) {
    sender_.give_back(source.operation, source.is_local);
  } else {
    regions_.release(source.key);
  }
}

void Responder::send_on_lane(Machine& machine, const wire::FetchFrame& frame, Source source) {
  SliceJob job{.slice = frame.slice,
               .slice_ack = ++last_slice_ack_,
               .session = *source.owner->session,
               .memory = source.memory,
               .registered = frame.protocol == Protocol::pull,
               .remote_key = frame.remote_key,
               .may_lend = will_be_confirmed(machine, frame) && source.operation != no_index,
               .is_constant = source.operation != no_index};
  if (job.registered) {
    source.pins = source.operation != no_index ? pins_.pin(job, Access::read)
                                               : regions_.pin(source.key, job, Access::read);
  }
  source.slice = frame.slice;
  on_lanes_[machine.id].emplace(job.slice_ack, source);
  egress_.offer(machine, job, frame);
}

}  // namespace orrery::core
