// The ends of requests that wait for a copy, and the reports that wait for a peer's store.
#include "core/endpoint/endpoints.hpp"

namespace orrery::core {
namespace {

/// Leads each notice that waits for its rank to attach.
struct EarlyLengths {
  std::uint32_t notice;
  std::uint32_t payload;
};

}  // namespace

void Endpoints::complete_with_result(Endpoint& endpoint, const wire::CompletionReport& report,
                                     ByteView payload) {
  if (!endpoint.alive || passes_payload(endpoint, payload.size()))
    return complete(endpoint, report, payload);
  endpoint.requests[report.request.value].place = RequestRecord::Place::elsewhere;
  const CopyOrder order{this, results_.add(report), report.peer};
  copy_bytes(copies_.write(endpoint, order, {report.address, payload.size()}).data(), payload);
}

void Endpoints::abort_results(Endpoint& endpoint, Cause cause) {
  for (const PoolIndex token : copies_.cancel(endpoint, *this, [](PoolIndex) { return true; }))
    end_result(endpoint, token, cause);
}

void Endpoints::copied(Endpoint& endpoint, PoolIndex token, const Copy& copy) {
  end_result(endpoint, token,
             copy.outcome == Copy::Outcome::done ? Cause::none : Cause::bad_buffer);
}

void Endpoints::end_result(Endpoint& endpoint, PoolIndex token, Cause cause) {
  wire::CompletionReport report = results_[token];
  results_.remove(token);
  report.cause = cause;
  complete(endpoint, report);
}

void Endpoints::announce(Endpoint& endpoint, wire::PeerReport report) {
  if (!endpoint.session) return;
  WithheldReports::Entry entry{.awaits_store = true};
  // Nothing may be sent to a machine that still takes this endpoint for lost.
  if (report.change != PeerChange::lost) entry.untold = report.peer.machine;
  report.peer = name_of(report.peer);
  entry.report = report;
  pass_or_withhold(endpoint, std::move(entry));
}

bool Endpoints::would_withhold(Endpoint& endpoint, wire::PeerId peer, Cause cause) {
  const wire::PeerId name = name_of(peer);
  if (!endpoint.withheld.lets_pass(wire::CompletionReport{.cause = cause, .peer = name}))
    return true;
  return endpoint.has_late_store([&](wire::PeerId writer) { return tells_of(name, writer); }) &&
         is_news(endpoint, {.cause = cause, .peer = peer});
}

void Endpoints::attach(Endpoint& endpoint, SessionId session) {
  endpoint.session = session;
  endpoint.matcher.status = environment_.host.status_of(session);
  for (const wire::Ticket& ticket : std::exchange(endpoint.matcher.early_collections, {}))
    endpoint.matcher.try_to_collect(ticket);
  const ByteQueue early = std::exchange(endpoint.matcher.early_notices, {});
  ByteView rest = early.bytes();
  while (const auto lengths = take<EarlyLengths>(rest)) {
    const auto [notice, payload] = *lengths;
    environment_.host.notify(session, rest.first(notice), rest.subspan(notice, payload), false);
    rest = rest.subspan(notice + payload);
  }
}

void Endpoints::keep_for_attachment(Endpoint& endpoint, ByteView notice, ByteView payload) {
  ByteQueue& early = endpoint.matcher.early_notices;
  early.append(bytes_of(EarlyLengths{static_cast<std::uint32_t>(notice.size()),
                                     static_cast<std::uint32_t>(payload.size())}));
  early.append(notice);
  early.append(payload);
}

void Endpoints::release_reports(Endpoint& endpoint) {
  if (endpoint.withheld.empty()) return;
  for (WithheldReports::Entry& entry : endpoint.withheld.take_all()) {
    if (endpoint.alive) pass_or_withhold(endpoint, std::move(entry));
  }
}

void Endpoints::pass_or_withhold(Endpoint& endpoint, WithheldReports::Entry entry) {
  const wire::PeerId name =
      std::visit([](const auto& report) { return report.peer; }, entry.report);
  entry.awaits_store = entry.awaits_store && endpoint.has_late_store([&](wire::PeerId writer) {
    return tells_of(name, writer);
  });
  if (entry.untold && !endpoint.untold_of_return.contains(*entry.untold)) entry.untold.reset();
  const auto may_pass = [&](const auto& report) { return endpoint.withheld.lets_pass(report); };
  if (entry.awaits_store || entry.untold || !std::visit(may_pass, entry.report))
    return endpoint.withheld.add(std::move(entry));
  if (const auto* completion = std::get_if<wire::CompletionReport>(&entry.report))
    return environment_.host.complete(*endpoint.session, *completion, entry.payload);
  environment_.host.announce(*endpoint.session, std::get<wire::PeerReport>(entry.report));
}

/// Whether news of the peer with that name is news of the writer too. A later seat of a machine of
/// another job has names of its own.
bool Endpoints::tells_of(wire::PeerId name, wire::PeerId writer) {
  if (name_of(writer) == name) return true;
  const wire::PeerId peer = directory_.peer_named(name);
  if (directory_.find(peer) == nullptr) return false;
  const wire::AgentId& later = directory_[peer.machine].agent_id;
  const wire::AgentId& earlier = directory_[writer.machine].agent_id;
  return later.job == earlier.job && later.machine == earlier.machine &&
         later.seated_at > earlier.seated_at;
}

/// Whether the error may be the first to tell that its peer is gone. Most follow an event, but a
/// leave makes none, and neither does the loss of a leaver's machine. One that repeats an event
/// which has passed must not wait, as a receive after the acknowledgement would overtake it.
bool Endpoints::is_news(Endpoint& endpoint, const wire::CompletionReport& report) {
  const Cause cause = report.cause;
  if (cause == Cause::peer_left || cause == Cause::self_stopped) return true;
  if (cause != Cause::peer_died && cause != Cause::peer_stopped &&
      cause != Cause::peer_unreachable && cause != Cause::agent_lost) {
    return false;
  }
  const Quarantine* loss = endpoint.quarantine(report.peer);
  if (loss == nullptr) {
    // A claim keeps the cause of a loss after the peer's return has been acknowledged.
    const Member* member = directory_.find(report.peer);
    return member == nullptr || member->state != wire::MemberState::present ||
           member->lost != Cause::none;
  }
  return loss->cause != cause || (report.incarnation != Incarnation{} &&
                                  report.incarnation != loss->incarnation_of(report.peer));
}

}  // namespace orrery::core
