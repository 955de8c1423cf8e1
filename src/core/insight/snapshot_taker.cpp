#include "core/insight/snapshot_taker.hpp"

#include "core/message/backpressure.hpp"

namespace orrery::core {
namespace {

using wire::Activity;
using wire::Wait;

}  // namespace

SnapshotTaker::SnapshotTaker(const EnginePart& common, Sender& sender, const Puller& puller,
                             DirectBroker& direct_broker)
    : EnginePart(common), sender_(sender), puller_(puller), direct_broker_(direct_broker) {
  std::size_t attached = 0;
  endpoints_.for_each([&](const Endpoint& endpoint) { attached += endpoint.session ? 1 : 0; });
  const std::size_t limit = std::min(machine_list_limit, job_list_limit / directory_.job_size());
  share_ = std::max<std::size_t>(1, limit / std::max<std::size_t>(1, attached));
}

wire::Snapshot SnapshotTaker::take() && {
  const Settings& settings = environment_.settings;
  snapshot_.header = {.agent_id = directory_.self().agent_id,
                      .unexpected_limit = settings.unexpected_bytes,
                      .envelope_limit = settings.envelope_limit,
                      .pinned_limit = settings.pinned_bytes,
                      .statistics = environment_.statistics};
  endpoints_.seats().for_each_run([&](SlotRange range, const SlotState& seat) {
    for (; range.first <= range.last; ++range.first.value)
      snapshot_.endpoints.push_back({.slot = range.first, .absence = cause_of(seat.member.state)});
  });
  endpoints_.for_each([&](Endpoint& endpoint) {
    wire::SnapshotEndpoint& entry = snapshot_.endpoints[endpoint.id.slot.value];
    entry.holds_senders = Backpressure::refuses_any(endpoint) ? 1 : 0;
    entry.owner = endpoint.owner;
    entry.messages = endpoint.credit.envelopes;
    entry.losses = endpoint.peers.quarantined();
    entry.unexpected_bytes = endpoint.credit.bytes;
    list_requests(endpoint);
    list_losses(endpoint);
    if (endpoint.session)
      environment_.host.add_to(snapshot_, *endpoint.session, entry.slot, share_);
  });
  list_pulls();
  list_links();
  snapshot_.pace = environment_.host.pace();
  return std::move(snapshot_);
}

void SnapshotTaker::list_links() {
  for (const Machine* machine : directory_.met()) {
    const LinkState state = machine->link.state;
    const bool as_in_table = directory_.in_job(machine->id) && machine->agent_id.original();
    if (directory_.is_self(*machine) || (as_in_table && state == LinkState::dormant)) continue;
    snapshot_.links.push_back(
        {.agent_id = machine->agent_id, .id = machine->id, .lost = state == LinkState::lost});
  }
}

/// Request numbers are taken lowest first, so those that are listed tend to be the oldest.
void SnapshotTaker::list_requests(Endpoint& endpoint) {
  const std::size_t end = snapshot_.operations.size() + share_;
  std::uint32_t count = 0;
  for (const RequestRecord& record : endpoint.requests) {
    if (record.place == RequestRecord::Place::none) continue;
    ++count;
    if (snapshot_.operations.size() == end) continue;
    if (record.place == RequestRecord::Place::sender)
      list(endpoint, record, describe_outgoing(record.index));
  }
  // The agent takes these over within a few checks, so they are listed as new.
  for (const wire::SendCommand& send : direct_broker_.kept_by(endpoint)) {
    ++count;
    if (snapshot_.operations.size() == end) continue;
    snapshot_.operations.push_back({.activity = Activity::send,
                                    .wait = Wait::answer,
                                    .protocol = Protocol::eager,
                                    .slot = endpoint.id.slot,
                                    .peer = send.peer,
                                    .context = send.context,
                                    .tag = send.tag,
                                    .length = send.buffer.length});
  }
  snapshot_.endpoints[endpoint.id.slot.value].operations = count;
}

/// A write that is being fetched is listed by its origin alone.
void SnapshotTaker::list_pulls() {
  const std::size_t end = snapshot_.operations.size() + share_ * snapshot_.endpoints.size();
  const std::size_t limit = std::min(end, 2 * machine_list_limit);
  const auto& transfers = puller_.transfers_;
  for (PoolIndex index = 0; index < transfers.extent() && snapshot_.operations.size() < limit;
       ++index) {
    const Pull& pull = transfers[index].pull;
    if (pull.endpoint == nullptr || pull.purpose == Pull::Purpose::write) continue;
    const RequestRecord& record = pull.endpoint->requests[pull.report.request.value];
    const Wait wait = transfers[index].asked > 0 ? Wait::bytes : Wait::turn;
    list(*pull.endpoint, record,
         {.activity = pull.purpose == Pull::Purpose::read ? Activity::read : Activity::receive,
          .wait = is_linked(pull.report.peer) ? wait : Wait::link,
          .protocol = transfers[index].all_registered ? Protocol::pull : Protocol::pipeline,
          .peer = pull.report.peer,
          .context = record.context,
          .tag = pull.report.tag,
          .length = pull.target.length,
          .sequence = pull.sequence.value});
  }
}

void SnapshotTaker::list_losses(const Endpoint& endpoint) {
  const std::size_t end = snapshot_.losses.size() + share_;
  for (const wire::PeerRange peers : endpoint.peers.where(&PeerRecord::quarantine)) {
    const Quarantine& quarantine = *endpoint.quarantine(peers.first);
    for (const wire::PeerId peer : peers.each()) {
      if (snapshot_.losses.size() == end) return;
      snapshot_.losses.push_back({.slot = endpoint.id.slot,
                                  .cause = quarantine.cause,
                                  .acknowledged = quarantine.acknowledged,
                                  .peer = peer,
                                  .returned = quarantine.returned_serial != 0});
    }
  }
}

void SnapshotTaker::list(const Endpoint& endpoint, const RequestRecord& record,
                         wire::Pending operation) {
  operation.slot = endpoint.id.slot;
  operation.age_milliseconds = record.posted.milliseconds_before(environment_.now);
  snapshot_.operations.push_back(operation);
}

wire::Pending SnapshotTaker::describe_outgoing(PoolIndex index) {
  const Sender::Outgoing& operation = sender_.operations_[index];
  wire::Pending pending{.wait = wait_of(operation),
                        .protocol = operation.proposal(),
                        .peer = operation.report.peer,
                        .tag = operation.report.tag,
                        .length = operation.buffer.length,
                        .sequence = operation.sequence.value};
  if (const auto* envelope = std::get_if<wire::EnvelopeFrame>(&operation.frame)) {
    pending.context = envelope->context;
    // An eager payload that was left here will be fetched instead.
    if (operation.stage == Sender::Stage::parked && pending.protocol == Protocol::eager) {
      pending.protocol = Protocol::pipeline;
    }
  } else {
    pending.activity = wire::activity_of(std::get<wire::AccessFrame>(operation.frame).mode);
  }
  return pending;
}

/// A parked send may have matched, and be between two slices. Only the receiver's snapshot tells.
wire::Wait SnapshotTaker::wait_of(const Sender::Outgoing& operation) {
  if (!is_linked(operation.report.peer)) return Wait::link;
  switch (operation.stage) {
    case Sender::Stage::queued: {
      Sender::Route& route = sender_.route_to(operation.report.peer.machine);
      const auto& held = Sender::line_of(route, operation).held;
      return held && held->is_shut() ? Wait::envelope_room : Wait::turn;
    }
    case Sender::Stage::sent:
    case Sender::Stage::undecided: return Wait::answer;
    case Sender::Stage::parked: {
      const bool message = std::holds_alternative<wire::EnvelopeFrame>(operation.frame);
      return message && operation.loans == 0 ? Wait::receive : Wait::bytes;
    }
    default: return Wait::bytes;
  }
}

bool SnapshotTaker::is_linked(wire::PeerId peer) {
  const Machine& machine = directory_[peer.machine];
  return directory_.is_self(machine) ||
         (machine.link.state == LinkState::open && machine.link.is_connected_or_parked());
}

}  // namespace orrery::core
