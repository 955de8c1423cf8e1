#include "core/message/rendezvous.hpp"

namespace orrery::core {

bool Rendezvous::execute(Endpoint& endpoint, const wire::FetchCommand& command) {
  if (command.proposal > Protocol::pipeline) return false;
  Machine* machine = tickets_.machine_of(endpoint, command.ticket);
  const wire::SequenceNumber sequence = command.ticket.sequence;
  if (command.condition == wire::FetchCondition::unless_asked_for)
    ++endpoint.matcher.fetches_read[wire::MatcherStatus::class_of(command.ticket)];
  if (command.condition != wire::FetchCondition::always &&
      (machine == nullptr || !collector_.give_way(*machine, sequence, command.condition))) {
    return true;
  }
  if (!Endpoints::begin(endpoint, command.request)) return false;
  RequestRecord& request = endpoint.requests[command.request.value];
  request.posted = Stamp(environment_.now);
  request.context = command.context;

  wire::CompletionReport report = command.report();
  report.peer = directory_.peer_named(report.peer);
  if (const Cause cause = obstacle_to(endpoint, command, machine != nullptr);
      cause != Cause::none) {
    // A receive's buffer is none of the sender's business.
    execute(endpoint,
            wire::ReleaseCommand{.cause = cause == Cause::bad_buffer ? Cause::cancelled : cause,
                                 .ticket = command.ticket});
    report.cause = cause;
    endpoints_.complete(endpoint, report);
    return true;
  }
  puller_.start({.purpose = Pull::Purpose::receive,
                 .proposal = command.proposal,
                 .endpoint = &endpoint,
                 .target = command.buffer.part(0, std::min(command.length, command.buffer.length)),
                 .report = report,
                 .sequence = sequence,
                 .is_left_to_ranks = pair_broker_.begin_transfer(endpoint, command),
                 .is_of_collective = command.context.value >= wire::private_contexts});
  return true;
}

bool Rendezvous::execute(Endpoint& endpoint, const wire::CollectCommand& command) {
  if (command.length == 0 || command.length > wire::payload_limit) return false;
  const Machine* machine = tickets_.machine_of(endpoint, command.ticket);
  if (command.calls_off != 0) {
    const wire::SequenceNumber sequence = command.ticket.sequence;
    if (machine != nullptr)
      collector_.abort(endpoint, wire::PeerId{machine->id, command.ticket.source.slot}, sequence,
                       sequence);
    return true;
  }
  // The matcher drops a message from before a loss when it reads of that.
  const Quarantine* loss = endpoint.quarantine(directory_.peer_named(command.ticket.source));
  const bool is_doomed = loss != nullptr && command.ticket.sequence <= loss->returned_at;
  // The matcher asks for no more than the budget, and the agent may have begun on as much again.
  const bool is_too_much = endpoint.collecting_bytes / 2 > environment_.settings.unexpected_bytes;
  if (machine != nullptr && !is_doomed && !is_too_much)
    return collector_.add(endpoint, *machine, command.context, command.ticket, command.length);
  endpoints_.notify(endpoint, wire::PayloadNotice{.outcome = wire::Collection::uncollected,
                                                  .context = command.context,
                                                  .ticket = command.ticket});
  return true;
}

bool Rendezvous::execute(Endpoint& endpoint, const wire::ReleaseCommand& command) {
  if (command.cause > Cause::system) return false;
  Machine* machine = tickets_.machine_of(endpoint, command.ticket);
  if (machine == nullptr) return true;
  const wire::SequenceNumber sequence = command.ticket.sequence;
  collector_.abort(endpoint, wire::PeerId{machine->id, command.ticket.source.slot}, sequence,
                   sequence);
  const bool is_delivered = command.cause == Cause::none;
  if (is_delivered) {
    environment_.count_received(Protocol::eager,
                                std::min<std::uint64_t>(command.value, wire::payload_limit), true);
  }
  links_.reply(*machine,
               wire::FinishFrame{.cause = as_seen_by_peer(command.cause),
                                 .protocol = is_delivered ? Protocol::eager : Protocol::automatic,
                                 .sequence = sequence,
                                 .value = command.value});
  return true;
}

bool Rendezvous::receive(Machine& machine, const wire::RecallFrame& frame) {
  const wire::PeerId source{machine.id, frame.source};
  if (directory_.find(source) == nullptr) return false;
  Endpoint* endpoint = endpoints_.in(frame.target);
  if (endpoint == nullptr) return true;
  collector_.abort(*endpoint, source, frame.sequence, frame.sequence);
  const wire::Ticket ticket{.source = directory_.name_of(source), .sequence = frame.sequence};
  endpoints_.notify(*endpoint, wire::RecallNotice{.context = frame.context, .ticket = ticket});
  return true;
}

Cause Rendezvous::obstacle_to(Endpoint& endpoint, const wire::FetchCommand& command,
                              bool sender_waits) {
  const Quarantine* loss = endpoint.quarantine(directory_.peer_named(command.ticket.source));
  if (loss != nullptr && loss->lost_serial != 0) return loss->cause;
  if (loss != nullptr || !sender_waits) return Cause::message_withdrawn;
  return is_possible(command.buffer) ? Cause::none : Cause::bad_buffer;
}

}  // namespace orrery::core
