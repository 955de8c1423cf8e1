#include "core/match/quarantine.hpp"

#include <algorithm>

namespace orrery::core {

template <typename Dropped>
void Quarantine::discard_set_aside(SourceLoss& loss, Dropped dropped) {
  std::erase_if(loss.set_aside, [&](const SourceLoss::SetAside& entry) {
    const Envelope& envelope = entry.message.envelope;
    if (envelope.orphaned || !dropped(entry)) return false;
    inventory_.release(envelope);
    return true;
  });
}

void Quarantine::lose(const wire::PeerReport& report) {
  SourceLoss& loss = sources_.quarantine(report.peer, report.cause);
  sources_.set_acknowledged(loss, false);
  loss.cause = report.cause;
  loss.lost_serial = report.serial;
  loss.returned_serial = 0;
  loss.before_attaching = report.cause == Cause::agent_lost;
  for (auto& entry : loss.set_aside) entry.follows_return = loss.before_attaching;
  unsettled_.push_back(report.peer);
}

void Quarantine::lose_again(wire::PeerId peer, Cause cause) {
  SourceLoss* loss = sources_.loss_of(peer);
  if (loss == nullptr) return;
  loss->cause = cause;
  unsettled_.push_back(peer);
}

wire::PeerReport Quarantine::note_return(wire::PeerReport report) {
  SourceLoss& loss = sources_.quarantine(report.peer, report.cause);
  loss.returned_serial = report.serial;
  loss.returned_as = report.incarnation;
  // The agent doesn't count an acknowledgement that reached it only after the next loss.
  if (report.incarnation == sources_[report.peer].resumed_as) report.change = PeerChange::resumed;
  return report;
}

void Quarantine::acknowledge(const wire::AcknowledgeCommand& command) {
  SourceLoss* loss = sources_.loss_of(command.peer);
  if (loss == nullptr || command.serial < loss->lost_serial) return;
  sources_.set_acknowledged(*loss, true);
  if (command.give_up != 0)
    discard_set_aside(*loss, [](const auto& entry) { return !entry.follows_return; });

  std::vector<SourceLoss::SetAside> entries = std::exchange(loss->set_aside, {});
  const bool resumes = loss->returned_serial != 0 && command.serial >= loss->returned_serial;
  if (resumes) sources_.resume(command.peer);
  for (const SourceLoss::SetAside& entry : entries) {
    if (resumes || entry.message.envelope.orphaned) {
      matcher_.present(entry.message);
    } else {
      loss->set_aside.push_back(entry);
    }
  }
  if (resumes) matcher_.holds().look_again(command.peer);
}

void Quarantine::supersede(wire::PeerId peer) {
  if (SourceLoss* loss = sources_.loss_of(peer))
    discard_set_aside(*loss, [](const auto&) { return true; });
}

void Quarantine::note_left(wire::PeerId peer) {
  sources_[peer].left = true;
  matcher_.fail_hopeless_receives();
}

void Quarantine::replace_leaver(wire::PeerId peer, bool is_self) {
  const Incarnation leaver = sources_[peer].incarnation;
  const auto orphan = [&](Envelope& envelope) {
    if (envelope.source == peer && !envelope.orphaned) envelope.orphan(leaver);
  };
  for (auto& [context, queues] : matcher_.contexts()) queues.unexpected.for_each(orphan);
  for (auto& [request, claimed] : matcher_.claims()) {
    if (claimed.voided == Cause::none) orphan(claimed.message.envelope);
  }
  sources_[peer].left = false;
  if (is_self) return;
  SourceLoss& loss = sources_.quarantine(peer, Cause::peer_left);
  for (auto& entry : loss.set_aside) orphan(entry.message.envelope);
  loss.returned_serial = 0;
  loss.before_attaching = false;
}

void Quarantine::fence_set_aside(wire::MachineId machine, wire::Ticket acknowledged) {
  auto& losses = sources_.losses();
  for (auto next = losses.lower_bound({machine, {}});
       next != losses.end() && next->first.machine == machine; ++next) {
    discard_set_aside(next->second, [&](const SourceLoss::SetAside& entry) {
      return is_fenced(entry.message.envelope, machine, acknowledged);
    });
  }
}

void Quarantine::fence_all(wire::MachineId machine, wire::Ticket acknowledged) {
  fence_set_aside(machine, acknowledged);
  const auto fenced = [&](const Envelope& envelope) {
    return is_fenced(envelope, machine, acknowledged);
  };
  for (auto& [context, queues] : matcher_.contexts()) {
    for (const Envelope& envelope : queues.unexpected.take_if(fenced))
      matcher_.drop({envelope, context}, Cause::peer_unreachable);
  }
  for (auto& [request, claimed] : matcher_.claims()) {
    if (claimed.voided != Cause::none || !fenced(claimed.message.envelope)) continue;
    matcher_.drop(claimed.message, Cause::peer_unreachable);
    claimed.voided = Cause::message_withdrawn;
  }
}

void Quarantine::set_messages_aside() {
  const auto of_lost_peer = [&](const Envelope& envelope) {
    return !envelope.orphaned && sources_[envelope.source].lost;
  };
  for (auto& [context, queues] : matcher_.contexts()) {
    for (const Envelope& envelope : queues.unexpected.take_if(of_lost_peer))
      matcher_.present({envelope, context});
  }
  const std::set<wire::PeerId> claimed_from = void_claims();

  for (const wire::PeerId peer : std::exchange(unsettled_, {})) {
    SourceLoss& loss = *sources_.loss_of(peer);
    // A send that still waited has failed with the loss, unless it came through the new agent.
    if (loss.cause != Cause::agent_lost)
      discard_set_aside(loss, [](const auto& entry) { return entry.message.envelope.at_sender; });
  }
  // A claimed message goes back to its place among the others.
  for (const wire::PeerId peer : claimed_from) {
    std::ranges::stable_sort(sources_.loss_of(peer)->set_aside, {},
                             [](const auto& entry) { return entry.message.envelope.ticket; });
  }
  matcher_.fail_hopeless_receives();
}

std::set<wire::PeerId> Quarantine::void_claims() {
  std::set<wire::PeerId> peers;
  for (auto& [request, claimed] : matcher_.claims()) {
    const Envelope& envelope = claimed.message.envelope;
    if (claimed.voided != Cause::none || envelope.orphaned) continue;
    const SourceLoss* loss = sources_.loss_of(envelope.source);
    if (loss == nullptr) continue;
    claimed.voided = loss->cause;
    matcher_.present(claimed.message);
    peers.insert(envelope.source);
  }
  return peers;
}

/// A sender that has left will never resume, and its tickets may be of an earlier agent's stream.
bool Quarantine::is_fenced(const Envelope& envelope, wire::MachineId machine,
                           wire::Ticket acknowledged) const {
  return envelope.source.machine == machine && !envelope.orphaned &&
         envelope.ticket > acknowledged && !sources_[envelope.source].left;
}

}  // namespace orrery::core
