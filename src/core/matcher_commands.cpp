// Carries out what a rank's matcher has decided about the messages that the agent passed on.
//
// The matcher acts on the reports that it has read, so a command may be about a sender that has
// been lost, or has left, since. The report that says so is then ahead in the rank's ring.
#include "core/engine.hpp"

namespace orrery::core {

bool Engine::execute(Endpoint& endpoint, const wire::PullCommand& command) {
  const wire::WaitingSend& send = command.send;
  if (!is_plausible(send) || command.proposal > Protocol::pipeline ||
      command.buffer.length > command.length || !Endpoints::begin(endpoint, command.request)) {
    return false;
  }
  wire::CompletionReport report{
      .cause = command.buffer.length < command.length ? Cause::truncated : Cause::none,
      .matched = 1,
      .request = command.request,
      .peer = send.source,
      .address = command.buffer.address,
      .incarnation = send.incarnation,
      .tag = command.tag,
      .length = command.length,
      .value = command.immediate};
  const Estrangement* estrangement = endpoint.estrangement(send.source);
  if (estrangement != nullptr || !may_be_waiting(send) || endpoint.answers_due == 0) {
    const bool lost = estrangement != nullptr && estrangement->cause != Cause::peer_left;
    report.cause = lost ? estrangement->cause : Cause::message_withdrawn;
    endpoints_.complete(endpoint, report);
    return true;
  }
  if (!command.buffer.is_possible()) {
    report.cause = Cause::bad_buffer;
    endpoints_.complete(endpoint, report);
    return execute(endpoint, wire::FinishCommand{.cause = Cause::bad_buffer, .send = send});
  }
  --endpoint.answers_due;
  if (!endpoint.declined.empty()) admission_.review(endpoint);
  puller_.start({.purpose = Pull::Purpose::receive,
                 .proposal = command.proposal,
                 .endpoint = &endpoint,
                 .target = command.buffer,
                 .report = report,
                 .ticket = send.ticket,
                 .in_place = head_starts_.place(endpoint, send, command.buffer)});
  return true;
}

bool Engine::execute(Endpoint& endpoint, const wire::PrefetchCommand& command) {
  if (!is_plausible(command.send)) return false;
  if (may_be_waiting(command.send)) head_starts_.offer(endpoint, command.send, command.length);
  return true;
}

bool Engine::execute(Endpoint& endpoint, const wire::FinishCommand& command) {
  const wire::WaitingSend& send = command.send;
  // A sender that is told of a death waits for the news of it, which would never come.
  if (!is_plausible(send) || command.cause > Cause::system || command.cause == Cause::peer_died)
    return false;
  if (!may_be_waiting(send) || !endpoint.count_answer()) return true;
  head_starts_.place(endpoint, send, {});
  links_.reply(directory_[send.source.machine], wire::FinishFrame{.cause = command.cause,
                                                                  .protocol = Protocol::eager,
                                                                  .ticket = send.ticket,
                                                                  .value = command.value,
                                                                  .receiver = endpoint.id.slot});
  return true;
}

bool Engine::execute(Endpoint& endpoint, const wire::DecisionCommand& command) {
  return admission_.decide(endpoint, command.decision);
}

bool Engine::execute(Endpoint& endpoint, const wire::InvitationCommand& command) {
  if (command.invitation != wire::Invitation::envelopes &&
      command.invitation != wire::Invitation::wants) {
    return false;
  }
  // If the hold has ended meanwhile, the matcher is about to see all that the machine has.
  if (endpoint.held.contains(command.machine) && endpoint.count_answer())
    admission_.invite(endpoint, command.machine, command.invitation);
  return true;
}

bool Engine::execute(Endpoint& endpoint, const wire::WantCommand& command) {
  admission_.pass_on(endpoint, command);
  return true;
}

bool Engine::execute(Endpoint&, const wire::WatchCommand& command) {
  if (!directory_.has(command.machine)) return false;
  links_.want(directory_[command.machine]);
  return true;
}

bool Engine::execute(Endpoint& endpoint, const wire::PairCommand& command) {
  pair_broker_.connect(endpoint, command);
  return true;
}

bool Engine::execute(Endpoint& endpoint, const wire::TraceCommand& command) {
  environment_.tracer.pass_on(endpoint.id, command.event);
  return true;
}

bool Engine::execute(Endpoint& endpoint, const wire::SnapshotEntryCommand& command) {
  return snapshots_.take(endpoint, command);
}

bool Engine::execute(Endpoint& endpoint, const wire::SnapshotLossCommand& command) {
  return snapshots_.take(endpoint, command);
}

bool Engine::execute(Endpoint& endpoint, const wire::SnapshotEndCommand& command) {
  return snapshots_.take(endpoint, command);
}

bool Engine::is_plausible(const wire::WaitingSend& send) {
  return directory_.has(send.source.machine);
}

/// A successor of the sender's agent counts its tickets from the start again, and to quote a ticket
/// acknowledges the stream up to there.
bool Engine::may_be_waiting(const wire::WaitingSend& send) {
  const Member* member = directory_.find(send.source);
  return member != nullptr && member->incarnation == send.incarnation &&
         member->state == wire::MemberState::present && member->lost == Cause::none &&
         send.ticket.value <= directory_[send.source.machine].link.received;
}

}  // namespace orrery::core
