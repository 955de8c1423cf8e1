// The steps that every post takes, which are inline for speed. Only session.hpp includes this.
#pragma once

#include "rank/session/session.hpp"

namespace orrery::rank {

/// A whole Completion would be built on the stack first, and its copy would stall on those stores.
inline void fill_in(Completion& completion, const wire::CompletionReport& report, Rank peer) {
  completion.peer = peer;
  completion.incarnation = report.incarnation;
  completion.tag = report.tag;
  completion.length = report.length;
  completion.immediate = report.value;
  completion.protocol = report.protocol;
}

inline wire::PeerId source_of(const Intent& intent) {
  return intent.peer == any_source ? wire::any_peer : intent.members->table.peer_of(intent.peer);
}

inline RequestState& Session::begin(const Intent& intent) {
  ORRERY_INVARIANT(lock_.is_held());
  RequestState& request = requests_.take();
  request.session = this;
  request.pending.store(true, std::memory_order_relaxed);
  request.owner = Owner::handle;
  request.operation = intent.operation;
  request.claims = intent.claims;
  request.announced = false;
  request.stripe = RequestState::no_stripe;
  request.waits_in_stripe.store(false, std::memory_order_relaxed);
  request.peer = intent.peer;
  request.detail = "";
  tasks_.note_posted(request.id);
  if (intent.peer == any_source) {
    request.members = intent.members;
    request.members->hold();
  }
  return request;
}

template <Plain Command>
inline RequestState& Session::admit_and_submit(const Intent& intent, Command& command,
                                               ByteSpan copy) {
  Refusal refusal = admit(intent);
  if constexpr (is_receive<Command>) {
    if (!refusal && !intent.urgent) {
      command.source = source_of(intent);
      if (!reports_.has_memory_for(command)) refusal = out_of_memory;
    }
  } else if constexpr (std::is_same_v<Command, wire::SendCommand> ||
                       std::is_same_v<Command, wire::AccessCommand> ||
                       std::is_same_v<Command, wire::StatisticsCommand>) {
    // Its completion would stay with the agent, so not even its drop could end.
    if (!refusal && !intent.urgent && reports_.still_starves()) refusal = out_of_memory;
  }
  if constexpr (std::is_same_v<Command, wire::SendCommand>) {
    if (!refusal && !takes_sends_) refusal = {Cause::closed};
  }
  if constexpr (requires { command.context; }) {
    if (!refusal && is_of_broken_group(intent, command.context)) refusal = {Cause::peer_returned};
  }
  if (refusal) [[unlikely]] {
    give_back(copy);
    return create_refused(intent, refusal);
  }
  ++handle_count_;
  return submit(intent, command, copy);
}

template <Plain Command>
inline RequestState& Session::submit(const Intent& intent, Command& command, ByteSpan copy) {
  RequestState& request = begin(intent);
  request.copy = copy;
  command.request = request.id;
  if constexpr (requires { command.buffer; }) {
    if (!copy.empty()) command.buffer = extent_of(copy);
    if (wire::is_packed(command.buffer.address)) [[unlikely]] {
      packed_.begin(request.id, command.buffer);
    }
    holds_.begin(request.id, command.buffer);
    courier_buffers_.begin(request.id, command.buffer);
  }
  if constexpr (requires { command.source; }) {
    command.source = source_of(intent);
  } else if constexpr (requires { command.peer; }) {
    if (intent.members != nullptr) command.peer = intent.members->table.peer_of(intent.peer);
  }
  if constexpr (std::is_same_v<Command, wire::SendCommand>) {
    const bool rides_along =
        copy.size() <= tiny_bytes && commands_.backlog_below(inline_backlog_limit);
    const std::optional<Instant> end_of_last_burst = progress_.take_end_of_burst();
    command.buffered = intent.buffered || intent.may_go_on_alone;
    const ByteView buffer{reinterpret_cast<const std::byte*>(command.buffer.address),
                          command.buffer.length};
    const bool has_left =
        reports_.send_directly(command, intent.is_resident ? buffer : copy, end_of_last_burst);
    command.buffered = intent.buffered;
    request.mark = has_left ? 1 : 0;
    if (!has_left) commands_.write(bytes_of(command), rides_along ? copy : ByteView{});
  } else if constexpr (std::is_same_v<Command, wire::AccessCommand>) {
    const bool is_asked = core::ShortReads::suits(command) && !is_starved() &&
                          reports_.ask_owner(command, progress_.take_end_of_burst());
    is_asked ? progress_.watch_transfers(Clock::now()) : write(command);
  } else if constexpr (is_receive<Command>) {
    if (reports_.pairs() != nullptr && reports_.pairs()->receiver().has_had_ring_of_context() &&
        keep_in_stripe(request, command)) {
      return request;
    }
    if (!sightings_.empty()) sightings_.note_posted(command);
    being_posted_ = &request;
    reports_.execute(command);
    being_posted_ = nullptr;
    // Only a probe that doesn't wait reads the rings, and so finishes the steps of others.
    if (command.waits == 0) progress_.delegate_due_tasks();
    if (!request.finished() && command.waits != 0) reports_.status().note_posted(command);
  } else {
    // The count of messages is to include those of the stripes.
    if constexpr (std::is_same_v<Command, wire::StatisticsCommand>)
      reports_.call(&core::PairReceiver::recall_all);
    write(command);
  }
  return request;
}

}  // namespace orrery::rank
