#include "core/rank_engine.hpp"

#include "base/invariant.hpp"
#include "core/insight/snapshot_writer.hpp"

namespace orrery::core {
namespace {

/// The agent is trusted to write whole reports.
template <Plain Report>
Report decode(ByteView& record) {
  const auto report = take<Report>(record);
  ORRERY_INVARIANT(report.has_value());
  return *report;
}

}  // namespace

RankEngine::RankEngine(RankHost& host, PairOpener& opener, wire::Usage& usage,
                       const Options& options)
    : host_(host),
      opener_(opener),
      self_(options.self),
      briefed_(!options.survivor),
      inventory_(usage),
      local_puller_(host, local_receiver_, usage),
      local_sender_(host, options.first_ring_after) {}

void RankEngine::receive(const Receive& receive) {
  if (briefed_) [[likely]] {
    return matcher_.post(receive);
  }
  host_.complete({.cause = Cause::agent_lost, .request = receive.request, .peer = receive.source});
}

void RankEngine::cancel(wire::RequestId request, bool abandon) {
  if (matcher_.cancel(request) || !abandon || local_sender_.abandon(request)) return;
  if (local_puller_.abandon(request)) return;
  host_.submit(bytes_of(wire::AbandonCommand{.request = request}));
}

void RankEngine::acknowledge(const wire::AcknowledgeCommand& command) {
  // The agent must know first, or it would refuse the pulls of the messages that match now.
  host_.submit(bytes_of(command));
  quarantine_.acknowledge(command);
}

void RankEngine::stop_receiving() {
  host_.submit(bytes_of(wire::StopReceivingCommand{}));
  matcher_.close();
  local_puller_.abort(wire::no_slot, Cause::closed);
  local_receiver_.seal_all();
}

void RankEngine::leave(const wire::LeaveCommand& command) {
  if (!matcher_.closed()) stop_receiving();
  local_sender_.abort_all(Cause::closed);
  host_.submit(bytes_of(command));
}

void RankEngine::take_report(ByteView record) {
  using wire::ReportKind;
  switch (static_cast<ReportKind>(record.front())) {
    case ReportKind::completion: {
      const auto report = decode<wire::CompletionReport>(record);
      return take_completion(report, record);
    }
    case ReportKind::arrival: {
      const auto report = decode<wire::ArrivalReport>(record);
      return take_arrival(report, record);
    }
    case ReportKind::peer: return take_peer_report(decode<wire::PeerReport>(record));
    case ReportKind::directive: return take_directive(decode<wire::DirectiveReport>(record));
    case ReportKind::pair: return take_pair(decode<wire::PairReport>(record));
    case ReportKind::snapshot: return write_snapshot(decode<wire::SnapshotReport>(record));
    case ReportKind::region: return host_.describe(decode<wire::RegionReport>(record));
  }
  ORRERY_INVARIANT(false);
}

void RankEngine::take_completion(wire::CompletionReport report, ByteView payload) {
  ORRERY_INVARIANT(report.unplaced == payload.size());
  if (!payload.empty()) {
    const auto landing = host_.writable({report.address, payload.size()});
    if (landing) copy_bytes(landing->data(), payload);
    if (!landing) report.cause = Cause::bad_buffer;
  }
  host_.complete(report);
}

void RankEngine::take_arrival(const wire::ArrivalReport& report, ByteView payload) {
  using Sender = wire::ArrivalReport::Sender;
  ORRERY_INVARIANT(payload.size() == (report.has_payload != 0 ? report.length : 0));
  quarantine_.settle();
  const bool provisional = report.sender == Sender::provisional;
  Message message{{.tag = report.tag,
                   .immediate = report.immediate,
                   .length = report.length,
                   .proposal = report.proposal,
                   .origin = provisional ? Origin::past_cap : Origin::agent,
                   .at_sender = report.sender != Sender::finished,
                   .ticket = report.ticket,
                   .source = report.source},
                  report.context};
  const bool local = report.source.machine == self_.machine;
  if (local) local_receiver_.make_way_for(message.envelope);
  matcher_.sources()[report.source].incarnation = report.incarnation;
  if (message.envelope.at_sender) inventory_.return_payload_credit(payload.size());

  const auto bytes = report.has_payload != 0 ? std::optional{payload} : std::nullopt;
  if (provisional) return matcher_.arrive_provisionally(message, bytes);
  matcher_.arrive(message, bytes);
  if (local) local_receiver_.admit(report.source.slot, report.sequence);
}

void RankEngine::take_peer_report(const wire::PeerReport& report) {
  if (report.change != PeerChange::lost) {
    quarantine_.settle();
    return host_.announce(quarantine_.note_return(report));
  }
  // What the peer's ring still holds was sent successfully, and comes before the loss.
  if (report.peer.machine == self_.machine && local_receiver_.link_from(report.peer.slot)) {
    quarantine_.settle();
    local_receiver_.seal(report.peer.slot);
  }
  quarantine_.lose(report);
  host_.announce(report);
  end_pair(report.peer, report.cause, report.cause);
}

void RankEngine::take_directive(const wire::DirectiveReport& report) {
  using wire::Directive;
  const wire::PeerId peer = report.peer;
  if (report.directive == Directive::still_lost) return quarantine_.lose_again(peer, report.cause);
  quarantine_.settle();
  switch (report.directive) {
    case Directive::still_lost: return;
    case Directive::superseded: return quarantine_.supersede(peer);
    case Directive::left:
      end_pair(peer, Cause::peer_left, Cause::message_withdrawn);
      return quarantine_.note_left(peer);
    case Directive::leaver_replaced: return quarantine_.replace_leaver(peer, peer == self_);
    case Directive::fence_set_aside:
      return quarantine_.fence_set_aside(peer.machine, {report.value});
    case Directive::fence_all: return quarantine_.fence_all(peer.machine, {report.value});
    case Directive::hold_ended: return matcher_.holds().end(peer.machine);
    case Directive::searched: return matcher_.holds().note_search(peer.machine, report.value);
    case Directive::context_closed: return matcher_.close_context(report.context, report.value);
    case Directive::briefed: briefed_ = true;
  }
}

void RankEngine::take_pair(const wire::PairReport& report) {
  quarantine_.settle();
  if (report.sends == 0) local_receiver_.seal(report.peer.slot);
  std::unique_ptr<PairLink> link = report.capacity != 0 ? opener_.open(report) : nullptr;
  if (report.sends != 0) return local_sender_.open(report, std::move(link));
  local_receiver_.open(report, std::move(link));
}

void RankEngine::write_snapshot(const wire::SnapshotReport& request) {
  quarantine_.settle();
  SnapshotWriter(host_, request).write(matcher_, local_sender_, local_puller_);
}

/// Does nothing for a peer of another machine.
void RankEngine::end_pair(wire::PeerId peer, Cause cause_for_sends, Cause cause_for_pulls) {
  if (peer.machine != self_.machine) return;
  local_receiver_.seal(peer.slot);
  local_puller_.abort(peer.slot, cause_for_pulls);
  local_sender_.abort(peer.slot, cause_for_sends);
}

void RankEngine::pull(const Message& message, const wire::CompletionReport& report,
                      wire::Extent buffer) {
  const Envelope& envelope = message.envelope;
  if (envelope.origin == Origin::ring)
    return local_puller_.start(envelope.ticket.value, message.context, report, buffer);
  host_.submit(bytes_of(wire::PullCommand{.proposal = envelope.proposal,
                                          .request = report.request,
                                          .send = name_of(message),
                                          .tag = envelope.tag,
                                          .immediate = envelope.immediate,
                                          .length = envelope.length,
                                          .buffer = buffer}));
}

void RankEngine::finish(const Message& message, Cause cause, std::uint64_t value) {
  const Envelope& envelope = message.envelope;
  if (envelope.origin == Origin::ring)
    return local_puller_.answer(envelope.source.slot, envelope.ticket.value, cause, value);
  host_.submit(
      bytes_of(wire::FinishCommand{.cause = cause, .send = name_of(message), .value = value}));
}

wire::WaitingSend RankEngine::name_of(const Message& message) {
  const wire::PeerId source = message.envelope.source;
  return {source, message.context, matcher_.sources()[source].incarnation, message.envelope.ticket};
}

}  // namespace orrery::core
