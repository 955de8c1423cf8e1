// The answers in the control stream that wait for a copy.
#include "core/message/responder.hpp"

namespace orrery::core {

void Responder::queue_read(Read read) {
  Source& source = read.source;
  make_local(source);
  if (read.is_paced) answers_.at(read.machine->id).reserve(source.memory.length);
  const wire::PeerId peer = source.operation != no_index
                                ? sender_.peer_of(source.operation)
                                : wire::PeerId{read.machine->id, wire::no_slot};
  endpoints_.copies().read(*source.owner, {this, reads_.add(read), peer}, source.memory);
}

void Responder::copied(Endpoint& endpoint, PoolIndex token, const Copy& copy) {
  Read& read = reads_[token];
  Cause cause = obstacle_to(read);
  if (cause == Cause::none && copy.outcome != Copy::Outcome::done) {
    cause = environment_.fault_in(*endpoint.session, Cause::message_withdrawn);
    // No receive may ever come for such a message, and so nothing else would end its send.
    if (read.frame.transfers == wire::collecting && read.source.operation != no_index &&
        cause != Cause::peer_died) {
      sender_.fail_unreadable(read.source.operation);
    }
  }
  answer(read, cause, copy.bytes, endpoints_.copies().share_bytes_of(copy));
  end_read(token);
}

/// Copies that wait behind a slow page must keep neither a window nor an error waiting.
void Responder::review_reads() {
  next_review_ = environment_.now + CopyQueue::slow_after / 2;
  std::vector<Endpoint*> owners;
  for (PoolIndex token = 0; token < reads_.extent(); ++token) {
    Read& read = reads_[token];
    Endpoint* owner = read.source.owner;
    if (owner == nullptr || environment_.now - read.queued_at < CopyQueue::slow_after) continue;
    const Cause obstacle = obstacle_to(read);
    if (obstacle == Cause::none) {
      if (!read.is_late) declare_late(read);
      continue;
    }
    // A copy that has begun can't be cancelled, but its refusal need not wait for it.
    answer(read, obstacle);
    if (std::ranges::find(owners, owner) == owners.end()) owners.push_back(owner);
  }
  const auto is_answered = [&](PoolIndex token) { return reads_[token].machine == nullptr; };
  for (Endpoint* owner : owners) {
    for (const PoolIndex token : endpoints_.copies().cancel(*owner, *this, is_answered))
      end_read(token);
  }
}

void Responder::declare_late(Read& read) {
  read.is_late = true;
  ++late_reads_[{read.source.owner, read.machine->id}];
  if (read.is_paced) answers_.at(read.machine->id).give_back(read.source.memory.length);
  links_.reply(*read.machine, wire::DataFrame{.comes_late = 1, .slice = read.frame.slice});
}

/// Why the bytes must not be sent any more, if there is a reason.
Cause Responder::obstacle_to(const Read& read) {
  if (read.machine == nullptr) return Cause::peer_unreachable;
  const Source& source = read.source;
  if (source.operation != no_index)
    return sender_.is_on_offer(source.operation) ? Cause::none : Cause::message_withdrawn;
  const auto owner = endpoints_.addressed(read.frame.owner, read.frame.life);
  if (!owner) return owner.error();
  return regions_.is_open(source.key) ? Cause::none : Cause::bad_key;
}

/// Unless it has had its answer, or can get none. Within this machine, bytes in a `shared` buffer
/// go straight to the puller, which saves their copies into the stream and out of it.
void Responder::answer(Read& read, Cause cause, ByteView bytes, SharedBytes shared) {
  if (read.machine == nullptr) return;
  if (read.is_late) {
    const auto late = late_reads_.find({read.source.owner, read.machine->id});
    if (--late->second == 0) {
      late_reads_.erase(late);
      invite_refused();
    }
  } else if (read.is_paced) {
    answers_.at(read.machine->id).give_back(read.source.memory.length);
  }
  if (cause != Cause::none) {
    links_.reply(*read.machine, wire::DataFrame{.cause = cause, .slice = read.frame.slice});
  } else if (shared && directory_.is_self(*read.machine) &&
             read.frame.transfers != wire::collecting) {
    puller_.receive_shared(*read.machine, {.slice = read.frame.slice}, bytes, std::move(shared));
  } else {
    send_in_stream(read, bytes);
  }
  read.machine = nullptr;
}

void Responder::end_read(PoolIndex token) {
  const Read read = std::exchange(reads_[token], {});
  reads_.remove(token);
  give_back(read.source);
}

}  // namespace orrery::core
