// Checks a rank's commands, and hands each to the part that it is for. The library never writes a
// malformed one, so that is a sign of a scribbled ring.
#include "core/engine.hpp"
#include "wire/contexts.hpp"

namespace orrery::core {

bool Engine::command(Endpoint& endpoint, ByteView record) {
  require_lock();
  using namespace wire;
  if (record.empty()) return false;
  const auto kind = static_cast<CommandKind>(record.front());
  // A leaver's matcher may still answer the notices that were on their way to it.
  if (endpoint.leave_request)
    return kind >= CommandKind::fetch || kind == CommandKind::close_contexts;
  // A command is a sign of life.
  if (endpoints_.seat_of(endpoint).member.state == wire::MemberState::stopped)
    rank_watched(endpoint, Silence(tick_interval));
  switch (kind) {
    case CommandKind::send: return decode<SendCommand>(endpoint, record);
    case CommandKind::cancel: return decode<CancelCommand>(endpoint, record);
    case CommandKind::access: return decode<AccessCommand>(endpoint, record);
    case CommandKind::expose: return decode<ExposeCommand>(endpoint, record);
    case CommandKind::withdraw: return decode<WithdrawCommand>(endpoint, record);
    case CommandKind::resolve: return decode<ResolveCommand>(endpoint, record);
    case CommandKind::enroll: return decode<EnrollCommand>(endpoint, record);
    case CommandKind::acknowledge: return decode<AcknowledgeCommand>(endpoint, record);
    case CommandKind::statistics: return decode<StatisticsCommand>(endpoint, record);
    case CommandKind::stop_receiving: return decode<StopReceivingCommand>(endpoint, record);
    case CommandKind::leave: return decode<LeaveCommand>(endpoint, record);
    case CommandKind::close_contexts: return decode<CloseContextsCommand>(endpoint, record);
    case CommandKind::break_groups: return decode<BreakGroupsCommand>(endpoint, record);
    case CommandKind::flush: return decode<FlushCommand>(endpoint, record);
    default: return matchers_command(endpoint, kind, record);
  }
}

bool Engine::matchers_command(Endpoint& endpoint, wire::CommandKind kind, ByteView record) {
  using namespace wire;
  const auto to = [&]<typename Command>(auto& part, const std::optional<Command>& command) {
    return command && part.execute(endpoint, *command);
  };
  switch (kind) {
    case CommandKind::fetch: return to(rendezvous_, take<FetchCommand>(record));
    case CommandKind::collect: return to(rendezvous_, take<CollectCommand>(record));
    case CommandKind::release: return to(rendezvous_, take<ReleaseCommand>(record));
    case CommandKind::verdict: return to(receiver_, take<VerdictCommand>(record));
    case CommandKind::search: return to(backpressure_, take<SearchCommand>(record));
    case CommandKind::watch: return decode<WatchCommand>(endpoint, record);
    case CommandKind::drained: return decode<DrainedCommand>(endpoint, record);
    case CommandKind::echo: return decode<EchoCommand>(endpoint, record);
    case CommandKind::credit: admission_.review(endpoint); return true;
    case CommandKind::direct: return to(direct_broker_, take<DirectCommand>(record));
    case CommandKind::pair: {
      const auto command = take<PairCommand>(record);
      return command && pair_broker_.execute(endpoint, *command,
                                             resolver_.holds_operations(endpoint, command->peer));
    }
    default: return false;
  }
}

/// The command is copied out first, since the rank can still write to the record.
template <typename Command>
bool Engine::decode(Endpoint& endpoint, ByteView record) {
  auto command = take<Command>(record);
  if (!command) return false;
  if constexpr (requires { command->peer; }) command->peer = directory_.peer_named(command->peer);
  environment_.tracer.posted(endpoint.id, *command);
  if constexpr (std::is_same_v<Command, wire::SendCommand>) {
    if (command->direct.count != 0 && !direct_broker_.is_first_to_bring(endpoint, command->direct))
      return true;
    if (!endpoint.sending) return refuse(endpoint, command->request, command->peer);
    if (!execute(endpoint, *command, record)) return false;
  } else {
    if constexpr (std::is_same_v<Command, wire::AccessCommand>) {
      if (!endpoint.sending && command->mode < wire::AccessMode::close_context)
        return refuse(endpoint, command->request, command->peer);
    }
    if (!execute(endpoint, *command)) return false;
  }
  if constexpr (requires { command->buffer; }) {
    RequestRecord& request = endpoint.requests[command->request.value];
    request.posted = Stamp(environment_.now);
    if constexpr (requires { command->context; }) request.context = command->context;
  }
  return true;
}

bool Engine::refuse(Endpoint& endpoint, wire::RequestId request, wire::PeerId peer) {
  if (!Endpoints::begin(endpoint, request)) return false;
  endpoints_.fail(endpoint, request, Cause::closed, peer);
  return true;
}

/// An endpoint that has scribbled on such a command loses only that send.
void Engine::repeat_overdue_sends() {
  direct_broker_.repeat_overdue([this](Endpoint& endpoint, const wire::SendCommand& command) {
    decode<wire::SendCommand>(endpoint, bytes_of(command));
  });
}

void Engine::start_held_operations() {
  for (const Resolver::Held& held : resolver_.settle()) {
    const auto start = [&](const auto& command) {
      execute(*held.endpoint, command);
      if (!held.abandoned && !held.cancelled) return;
      execute(*held.endpoint,
              wire::CancelCommand{.abandon = held.abandoned, .request = command.request});
    };
    std::visit(start, held.command);
  }
}

bool Engine::execute(Endpoint& endpoint, const wire::SendCommand& command, ByteView copy) {
  if (command.protocol > Protocol::pipeline) return false;
  if (resolver_.holds_operations(endpoint, command.peer)) {
    wire::SendCommand held = command;
    held.buffered = 0;  // A flush may be waiting by the time that it leaves.
    return resolver_.hold(command.peer, command.request, {&endpoint, held});
  }
  if (!Endpoints::begin(endpoint, command.request)) return false;
  pair_broker_.note_send(endpoint, command.peer, wire::common_ring);
  if (const wire::RingName own = wire::ring_of(command.context); own != wire::common_ring)
    pair_broker_.note_send(endpoint, command.peer, own);
  if (!is_possible(command.buffer)) {
    endpoints_.fail(endpoint, command.request, Cause::bad_buffer, command.peer);
  } else if (command.direct.count != 0) {
    return direct_broker_.send(endpoint, command, copy);
  } else {
    sender_.send(endpoint, command, copy);
  }
  return true;
}

bool Engine::execute(Endpoint& endpoint, const wire::CancelCommand& command) {
  if (command.request.value >= endpoint.requests.size()) return true;
  const RequestRecord record = endpoint.requests[command.request.value];
  if (record.place == RequestRecord::Place::sender)
    command.abandon != 0 ? sender_.abandon(record.index) : sender_.recall(record.index);
  if (record.place == RequestRecord::Place::puller && command.abandon != 0)
    puller_.drop(record.index);
  if (record.place == RequestRecord::Place::held ||
      record.place == RequestRecord::Place::cancelled) {
    endpoint.requests[command.request.value].place =
        command.abandon != 0 ? RequestRecord::Place::abandoned : RequestRecord::Place::cancelled;
  }
  return true;
}

bool Engine::execute(Endpoint& endpoint, const wire::AccessCommand& command) {
  if (command.mode > wire::AccessMode::try_context) return false;
  if (command.mode == wire::AccessMode::try_context && command.expected != 0)
    return report_last_word(endpoint, command);
  if (command.mode == wire::AccessMode::close_context)
    endpoint.farewells.note(Context{static_cast<std::uint32_t>(command.key.value)},
                            command.operand);
  if (resolver_.holds_operations(endpoint, command.peer))
    return resolver_.hold(command.peer, command.request, {&endpoint, command});
  if (!Endpoints::begin(endpoint, command.request)) return false;
  const std::uint64_t length = command.buffer.length;
  const bool moves_bytes = command.mode <= wire::AccessMode::write && length > 0;
  Protocol proposal = moves_bytes ? sender_.propose_access(command.peer, length) : Protocol::eager;
  // Within a machine, a fetch costs no round trip, and its bytes need not pass through the stream.
  if (command.mode == wire::AccessMode::read && proposal == Protocol::eager &&
      length > always_eager_limit && command.peer.machine == directory_.self().id &&
      environment_.settings.protocol == Protocol::automatic) {
    proposal = Protocol::pipeline;
  }
  Cause cause = endpoints_.obstacle(endpoint, command.peer);
  if (!is_possible(command.buffer)) cause = Cause::bad_buffer;
  if (command.offset >= address_limit) cause = Cause::out_of_bounds;

  if (cause != Cause::none) {
    endpoints_.fail(endpoint, command.request, cause, command.peer);
  } else if (command.mode == wire::AccessMode::read && proposal != Protocol::eager) {
    puller_.start({.purpose = Pull::Purpose::read,
                   .proposal = proposal,
                   .endpoint = &endpoint,
                   .target = command.buffer,
                   .report = {.request = command.request,
                              .peer = command.peer,
                              .incarnation = directory_.find(command.peer)->incarnation,
                              .length = length},
                   .key = command.key,
                   .source_offset = command.offset});
  } else {
    sender_.access(endpoint, command, proposal);
  }
  return true;
}

bool Engine::report_last_word(Endpoint& endpoint, const wire::AccessCommand& command) {
  if (!Endpoints::begin(endpoint, command.request)) return false;
  const Context context{static_cast<std::uint32_t>(command.key.value)};
  const auto blame = peer_failures_.last_word_of(command.peer, context);
  endpoints_.complete_as_news(endpoint, {.cause = blame ? Cause::group_broken : Cause::none,
                                         .request = command.request,
                                         .peer = command.peer,
                                         .value = blame.value_or(0)});
  return true;
}

bool Engine::execute(Endpoint& endpoint, const wire::ExposeCommand& command) {
  if (!Endpoints::begin(endpoint, command.request)) return false;
  if (command.access < Access::read || command.access > Access::read_write) {
    endpoints_.fail(endpoint, command.request, Cause::bad_argument);
  } else if (!is_possible(command.memory)) {
    endpoints_.fail(endpoint, command.request, Cause::bad_buffer);
  } else {
    const bool had_lanes = regions_.may_be_read_on_lanes();
    regions_.expose(endpoint, command);
    if (!had_lanes && regions_.may_be_read_on_lanes() && !links_.are_many()) {
      for (const Machine* machine : directory_.met()) sender_.prepare_lanes(*machine);
    }
  }
  return true;
}

bool Engine::execute(Endpoint& endpoint, const wire::WithdrawCommand& command) {
  if (!Endpoints::begin(endpoint, command.request)) return false;
  regions_.withdraw(endpoint, command);
  accesses_.note_withdrawal(endpoint, command.key);
  return true;
}

bool Engine::execute(Endpoint& endpoint, const wire::ResolveCommand& command) {
  if (!Endpoints::begin(endpoint, command.request)) return false;
  resolver_.resolve(endpoint, command);
  return true;
}

bool Engine::execute(Endpoint& endpoint, const wire::EnrollCommand& command) {
  switch (command.change) {
    case wire::Enrolment::enroll: return watches_.enroll(endpoint, command.context, command.peer);
    case wire::Enrolment::dismiss:
      Watches::dismiss(endpoint, command.context, command.peer);
      return true;
    case wire::Enrolment::watch: watches_.watch_members(endpoint, command.context); return true;
  }
  return false;
}

bool Engine::execute(Endpoint& endpoint, const wire::CloseContextsCommand& command) {
  if (command.first.value < wire::private_contexts || command.last < command.first) return false;
  receiver_.close_contexts(endpoint, {command.first, command.last, command.value});
  return true;
}

bool Engine::execute(Endpoint& endpoint, const wire::BreakGroupsCommand& command) {
  if (command.first.value < wire::private_contexts || command.culprit.value < 0) return false;
  endpoint.broken_groups.add({{command.fingerprint},
                              command.first,
                              command.contexts,
                              command.culprit,
                              command.further_blocks});
  return true;
}

bool Engine::execute(Endpoint& endpoint, const wire::AcknowledgeCommand& command) {
  if (command.peer.slot.value + command.further < wire::no_slot.value)
    quarantines_.acknowledge(endpoint, command);
  echo(endpoint, command.further);
  return true;
}

bool Engine::execute(Endpoint& endpoint, const wire::StatisticsCommand& command) {
  if (command.buffer.length != sizeof(Statistics) || !Endpoints::begin(endpoint, command.request)) {
    return false;
  }
  admission_.refresh_all();
  Statistics statistics = environment_.statistics;
  environment_.host.add_siblings(statistics);
  statistics.unexpected_bytes = endpoint.matcher.status->kept_bytes;
  statistics.unexpected_peak_bytes = endpoint.matcher.status->peak_bytes;
  endpoints_.complete(endpoint, {.request = command.request, .address = command.buffer.address},
                      bytes_of(statistics));
  return true;
}

bool Engine::execute(Endpoint& endpoint, const wire::StopReceivingCommand&) {
  environment_.host.note_departure(endpoint.id);
  lifecycle_.set_receiving(endpoint, false);
  return true;
}

bool Engine::execute(Endpoint& endpoint, const wire::FlushCommand& command) {
  sender_.ack_requests().ask_all();
  if (command.is_last != 0) endpoint.sending = false;
  return true;
}

bool Engine::execute(Endpoint& endpoint, const wire::LeaveCommand& command) {
  if (!Endpoints::begin(endpoint, command.request)) return false;
  lifecycle_.leave(endpoint, command);
  return true;
}

bool Engine::execute(Endpoint& endpoint, const wire::WatchCommand& command) {
  if (command.is_in_vain == 0) return watches_.watch(endpoint, command.peer);
  watches_.tell_of_leave(endpoint, command.peer);
  return true;
}

bool Engine::execute(Endpoint& endpoint, const wire::DrainedCommand& command) {
  const Member* member = directory_.find(command.peer);
  if (member == nullptr) return true;
  if (member->state == wire::MemberState::left) {
    endpoint.matcher.undrained.erase(directory_.name_of(command.peer));
  } else {
    quarantines_.note_drained(endpoint, command.peer);
  }
  return true;
}

bool Engine::execute(Endpoint& endpoint, const wire::EchoCommand& command) {
  if (command.at_tick != 0) {
    endpoint.matcher.awaits_tick = true;
  } else {
    echo(endpoint, 0);
  }
  return true;
}

void Engine::echo(Endpoint& endpoint, std::uint16_t further) {
  standings_.end_news(endpoint);
  const bool at_cap = Backpressure::refuses_any(endpoint) && admission_.is_at_cap(endpoint);
  endpoints_.notify(endpoint,
                    wire::EchoNotice{.at_cap = at_cap,
                                     .further = further,
                                     .envelopes_freed = endpoint.credit.seen.envelopes_freed});
}

}  // namespace orrery::core
