#include "sim/checks/messages.hpp"

#include <ranges>

#include "base/error_deadline.hpp"
#include "wire/contexts.hpp"

namespace orrery::sim {
namespace {

using Kind = Operation::Kind;

bool accepts(const Operation& receive, const Operation& message, wire::PeerId source) {
  return receive.accepts_tag_of(message) && (receive.wildcard() || receive.peer == source);
}

bool has_bytes(const Operation& receive) {
  return receive.succeeded() || receive.ended_with(Cause::truncated);
}

/// Its sender has been told that nobody will get it, or would have been but for a holdup or its
/// death.
bool was_taken_back(const Operation& send) {
  if (send.taken_back) return true;
  return send.recalled && !send.abandoned && send.ended_with(Cause::cancelled);
}

/// The numbers of MPI's messages that wait for a receive at the process, in order.
std::vector<std::uint64_t> recallable_at(const Process& process) {
  std::vector<std::uint64_t> numbers;
  const auto add = [&](const core::UnexpectedQueue& queue) {
    queue.for_oldest(SIZE_MAX, [&](const core::Envelope& envelope, auto) {
      numbers.push_back(envelope.immediate);
    });
  };
  for (const core::ContextQueues& queues : process.library().matcher().contexts().all()) {
    if (!wire::is_of_mpi(queues.context)) continue;
    add(queues.unexpected);
    if (queues.stall) add(queues.stall->backlog);
  }
  if (!std::ranges::is_sorted(numbers)) std::ranges::sort(numbers);
  return numbers;
}

/// After any other notice, a loss of the sender has to answer for a message that is gone.
bool may_end_recall(ByteView notice) {
  const auto kind = static_cast<wire::ReportKind>(notice.front());
  return kind == wire::ReportKind::recall || kind == wire::ReportKind::payload;
}

}  // namespace

void MessageCheck::posted(Operation& operation) {
  if (operation.kind != Kind::send) return;
  auto& way = ways_[{operation.owner->number(), operation.peer}];
  fates_[operation.number] = {.addressed = operation.owner->standings[operation.peer].known,
                              .earlier = way.size()};
  way.push_back(&operation);
  has_recallable_sends_ |= wire::is_of_mpi(operation.context);
}

/// A sender may never learn how its recall has ended, so this watches the receiver's matcher.
void MessageCheck::noticing(Process& process, ByteView notice) {
  if (!has_recallable_sends_ || !may_end_recall(notice)) return;
  sightings_[&process] = recallable_at(process);
  notice_began_ = world_.timeline.step();
}

void MessageCheck::noticed(Process& process, ByteView notice) {
  if (!has_recallable_sends_ || !may_end_recall(notice)) return;
  std::vector<std::uint64_t> gone;
  std::ranges::set_difference(sightings_[&process], recallable_at(process),
                              std::back_inserter(gone));
  for (const std::uint64_t number : gone) {
    if (world_.history[number].recalled) fates_[number].recalled_at = notice_began_;
  }
}

void MessageCheck::completed(Operation& operation) {
  if (operation.report->matched != 0) {
    check_match(operation);
  } else if (operation.kind == Kind::receive || operation.kind == Kind::receive_claimed) {
    world_.timeline.require(!has_bytes(operation), "promise 1: {} matched nothing", operation);
    if (operation.kind == Kind::receive) check_not_passed_over(operation);
    if (operation.kind == Kind::receive_claimed) check_claim_in_vain(operation);
  } else if (operation.kind == Kind::send && operation.ended_with(Cause::self_stopped)) {
    fates_[operation.number].sender_stopped = last_stops_[operation.owner];
  } else if (operation.kind == Kind::send && operation.succeeded()) {
    const auto addressed = fates_[operation.number].addressed;
    world_.timeline.require(!addressed || addressed == operation.report->incarnation,
                            "promise 1: {} went to another incarnation", operation);
    check_incarnation(operation);
    check_receiver_was_there(operation);
  }
}

void MessageCheck::check_receiver_was_there(const Operation& send) {
  const auto standing = send.owner->standings.find(send.peer);
  const bool is_lost =
      standing != send.owner->standings.end() && standing->second.state == Standing::State::lost;
  world_.timeline.require(!send.at_once || !is_lost,
                          "promise 4: {} succeeded after the news of its receiver's loss", send);
  for (const Process* neighbour : send.owner->agent().processes()) {
    const bool was_dead =
        neighbour->state == Process::State::dead && neighbour->changed_at < send.called_at;
    world_.timeline.require(!was_dead || neighbour->incarnation() != send.report->incarnation,
                            "promise 4: {} succeeded, though its receiver was dead", send);
  }
}

void MessageCheck::announced(Process& process, const wire::PeerReport& report) {
  const auto known = process.standings[report.peer].known;
  if (report.change == PeerChange::lost) {
    if (report.cause == Cause::self_stopped) last_stops_[&process] = world_.timeline.step();
    return;
  }
  check_return(process, report);
  if (!known) return;
  world_.timeline.require((report.change == PeerChange::resumed) == (known == report.incarnation),
                          "promise 1: {} was misled on whether {} is the same", process,
                          report.peer);
}

/// The truth is in the starts that the peer's site has had, in the order in which they were made.
void MessageCheck::check_return(Process& process, const wire::PeerReport& report) {
  const Site site = world_.agent_named(process.agent(), report.peer.machine).site();
  const wire::Slot slot = report.peer.slot;
  const core::Member* member =
      process.agent().alive() ? process.agent().engine().directory().find(report.peer) : nullptr;
  const bool is_taken_for_leaver = member != nullptr && member->state == wire::MemberState::left &&
                                   member->incarnation == report.incarnation;
  std::vector<Incarnation> starts;
  for (const Agent& agent : world_.agents) {
    if (agent.site() != site) continue;
    // A rank is there before it attaches, unless it had ended under an earlier agent.
    const Incarnation first = wire::incarnation_of(agent.agent_id(), slot, 0);
    const Process* before = world_.last_tenant_before(agent, slot);
    const bool has_left = before != nullptr && before->leave_operation != nullptr &&
                          before->leave_operation->posted.step != 0;
    world_.timeline.require(
        report.change == PeerChange::resumed || !has_left || report.incarnation != first,
        "promise 1: {} was told that {} has restarted, which has only left", process, report.peer);
    starts.push_back(first);
    for (const Process* other : agent.processes()) {
      if (other->id().slot != slot) continue;
      world_.timeline.require(!is_taken_for_leaver || other->is_attaching() ||
                                  other->incarnation() != report.incarnation ||
                                  other->leave_operation != nullptr,
                              "promise 1: {} was told that {} is back as a leaver, which has died",
                              process, report.peer);
      starts.push_back(other->is_attaching() ? wire::successor_of(starts.back())
                                             : other->incarnation());
    }
  }
  const auto named = std::ranges::find(starts, report.incarnation);
  const auto known =
      std::ranges::find(starts, process.standings[report.peer].known.value_or(starts.front()));
  world_.timeline.require(
      named != starts.end() && (report.change == PeerChange::resumed || named > known),
      "promise 1: {} was told of a start of {} that is not new, or never was", process,
      report.peer);
}

void MessageCheck::check_match(Operation& receive) {
  Timeline& timeline = world_.timeline;
  const wire::CompletionReport& report = *receive.report;
  const auto found = fates_.find(report.value);
  timeline.require(found != fates_.end(), "promise 1: {} got what nobody sent", receive);
  if (found == fates_.end()) return;
  Fate& fate = found->second;
  const Operation& message = message_of(receive);
  Process& receiver = *receive.owner;
  const Process& sender = *message.owner;

  timeline.require(accepts(receive, message, report.peer) && report.tag == message.tag &&
                       report.length == message.buffer.length &&
                       (!receive.claim || receive.claim->report->value == report.value),
                   "promise 1: {} got {}, which is not what it asked for or was told", receive,
                   message);
  timeline.require(
      report.incarnation == sender.incarnation() && report.peer.slot == sender.id().slot,
      "promise 1: {} misnames the sender of {}", receive, message);
  timeline.require(message.peer.slot == receiver.id().slot &&
                       fate.addressed.value_or(receiver.incarnation()) == receiver.incarnation(),
                   "promise 1: {} got {}, addressed to another", receive, message);
  timeline.require(!fate.consumer, "promise 1: {} was delivered twice", message);
  timeline.require(!fate.taker || fate.taker == receive.claim,
                   "promise 2: {} found {}, which another had claimed", receive, message);
  if (receive.receive_mode != wire::ReceiveMode::peek && !fate.taker) fate.taker = &receive;
  if (receive.receive_mode == wire::ReceiveMode::take) fate.consumer = &receive;
  timeline.require(!receive.ended_with(Cause::bad_buffer) || report.protocol != Protocol::eager ||
                       receive.may_use_up_message,
                   "contract: the bad buffer of {} destroyed {}", receive, message);
  if (receive.kind == Kind::receive) matches_[&receiver].push_back(&receive);
  if (!has_bytes(receive)) return;

  const bool orphaned = outlives_its_slot(message, receiver);
  timeline.require(orphaned || receiver.standings[report.peer].state == Standing::State::good,
                   "promise 1: {} got {} after being told of the sender's loss", receive, message);
  const auto returned_after = [&](Step step) {
    return sender.standings.at(message.peer).returned_after(receiver.incarnation(), step);
  };
  // A report that was held up comes before the receiver's own news of the loss.
  const bool fenced =
      message.lost_its_peer() && returned_after(message.completed.step) &&
      !(receiver.late_report_made && returned_after(receiver.late_report_made->step));
  // A return that lay in the ring before the send was posted ends an earlier loss than this stop.
  const Standing& standing = receiver.standings[report.peer];
  const bool fenced_at_receiver =
      fate.sender_stopped && standing.return_published >= message.posted.step &&
      standing.returned_after(sender.incarnation(), *fate.sender_stopped);
  timeline.require(!fenced && !fenced_at_receiver,
                   "promise 4: {} failed, and was delivered after the two resumed", message);
  if (!orphaned) check_incarnation(receive);
  if (receive.receive_mode == wire::ReceiveMode::take) check_content(receive, message);
}

void MessageCheck::check_content(Operation& receive, const Operation& message) {
  const std::uint64_t length = std::min(receive.buffer.length, message.buffer.length);
  const ByteView bytes = receive.owner->memory.bytes(receive.buffer);
  world_.timeline.require(
      receive.succeeded() == (length == message.buffer.length) &&
          (length == 0 || std::memcmp(bytes.data(), message.content.data(), length) == 0),
      "promise 1: {} does not hold the bytes of {}", receive, message);
}

/// Only an acknowledgement may change whom a name stands for.
void MessageCheck::check_incarnation(Operation& operation) {
  Standing& standing = operation.owner->standings[operation.report->peer];
  if (standing.resumed_between(operation.posted.step, operation.completed.step)) return;
  const Incarnation incarnation = operation.report->incarnation;
  world_.timeline.require(standing.known.value_or(incarnation) == incarnation,
                          "promise 1: {} dealt with a successor that nobody acknowledged",
                          operation);
  standing.known = incarnation;
}

/// The receive has waited in vain, so nothing that it accepts may have gone to a later one.
void MessageCheck::check_not_passed_over(const Operation& receive) {
  for (const Operation* other : matches_[receive.owner] | std::views::reverse) {
    if (other->completed.step < receive.posted.step) return;
    world_.timeline.require(other->posted.step < receive.posted.step ||
                                !accepts(receive, message_of(*other), other->report->peer),
                            "promise 2: {} was passed over for {}", receive, *other);
  }
}

/// While its sender is in good standing, a claim still has a message that was confirmed.
void MessageCheck::check_claim_in_vain(const Operation& receive) {
  const Operation& message = message_of(*receive.claim);
  Process& receiver = *receive.owner;
  const Standing& standing = receiver.standings[receive.peer];
  if (!message.succeeded() || fates_[message.number].consumer || receive.unmapped) return;
  // The sender was not in good standing when the receive was posted.
  if (standing.resumed_between(receive.posted.step, receive.completed.step) &&
      standing.acknowledged_at > receive.posted.step)
    return;
  world_.timeline.require(standing.state != Standing::State::good || !receiver.receiving ||
                              standing.gave_up > message.posted.step ||
                              counts_as_dead(*message.owner, receiver.agent()),
                          "promise 1: {} did not get {}, which was claimed for it", receive,
                          message);
}

/// A pulled message is matched long before anybody is told, so order is judged in hindsight.
void MessageCheck::conclude(bool drained) {
  for (const Operation& operation : world_.history) {
    if (!operation.done()) continue;
    if (operation.kind == Kind::receive && operation.report->matched != 0) {
      check_order(operation);
      world_.timeline.require(
          !operation.ended_with(Cause::bad_buffer) || !message_of(operation).succeeded(),
          "contract: the bad buffer of {} destroyed a confirmed message", operation);
    }
    if (operation.kind == Kind::send && operation.succeeded()) check_kept(operation, drained);
    if (operation.kind == Kind::send && was_taken_back(operation)) {
      const Operation* taker = fates_[operation.number].taker;
      const Operation* consumer = fates_[operation.number].consumer;
      world_.timeline.require(taker == nullptr || (consumer != nullptr && consumer->unmapped),
                              "promise 1: {} was taken back, and matched a receive", operation);
    }
  }
}

void MessageCheck::check_order(const Operation& receive) {
  const Operation& message = message_of(receive);
  const std::span way = ways_[{message.owner->number(), message.peer}];
  for (const Operation* earlier : way.first(fates_[message.number].earlier)) {
    if (!receive.accepts_tag_of(*earlier)) continue;
    const Operation* taker = fates_[earlier->number].taker;
    if (taker == nullptr) {
      world_.timeline.require(may_be_missing(*earlier, message, receive),
                              "promise 2: {} took {}, and silently skipped {}", receive, message,
                              *earlier);
    } else if (taker->owner == receive.owner) {
      world_.timeline.require(taker->posted.step < receive.posted.step,
                              "promise 2: {} took {}, which overtook {}", receive, message,
                              *earlier);
    }
  }
}

bool MessageCheck::may_be_missing(const Operation& lost, const Operation& later,
                                  const Operation& receive) {
  const Standing& at_receiver = receive.owner->standings[receive.report->peer];
  if (may_have_matched(lost, *receive.owner, receive.posted.step)) return true;
  if (lost.succeeded()) {
    return lost.report->incarnation != receive.owner->incarnation() ||
           at_receiver.gave_up > lost.posted.step;
  }
  const std::optional<Step> recalled_at = fates_[lost.number].recalled_at;
  if (was_taken_back(lost) || (recalled_at && *recalled_at < receive.completed.step)) return true;
  // A leaver's messages wait only for its loss to be acknowledged, as it will never resume.
  const bool acknowledged =
      outlives_its_slot(later, *receive.owner) &&
      std::ranges::any_of(at_receiver.loss_acknowledgements, [&](Moment moment) {
        return lost.posted.step < moment.step && moment.step < receive.completed.step;
      });
  return acknowledged ||
         lost.owner->standings[lost.peer].resumed_between(lost.posted.step, later.posted.step) ||
         at_receiver.resumed_between(lost.posted.step, receive.completed.step);
}

/// Whether a receive that never ended, because its process did, may have had the message.
bool MessageCheck::may_have_matched(const Operation& message, const Process& receiver,
                                    Step before) {
  return std::ranges::any_of(receiver.pending | std::views::values, [&](const Operation* receive) {
    return receive->kind == Kind::receive && receive->receive_mode != wire::ReceiveMode::peek &&
           receive->posted.step < before && receive->accepts_tag_of(message) &&
           (receive->wildcard() || world_.names(receiver, receive->peer, *message.owner));
  });
}

/// Whether a later incarnation has had the sender's slot, or is expected in it.
bool MessageCheck::has_successor(const Process& sender) {
  Agent& origin = sender.agent();
  return world_.superseded(origin) || origin.occupant(sender.id().slot) != &sender;
}

/// Whether the listener has heard of the leave, or had nothing to keep it from hearing. To any
/// other machine, a leave that failed looks like a death.
bool MessageCheck::left_within_earshot(const Process& sender, const Agent& listener) {
  if (listener.has_heard_leave_of(sender)) return true;
  if (sender.state != Process::State::left) return false;
  const auto interfered = [&](const Outage& outage) {
    const Agent& origin = sender.agent();
    const bool made_a_zombie = outage.kind == Outage::Kind::crash && outage.near[origin.site()] &&
                               outage.start > origin.started_at();
    return outage.touches(origin.site(), listener.site()) && outage.kind != Outage::Kind::reset &&
           outage.start <= sender.changed_at &&
           (made_a_zombie || outage.end > sender.leave_operation->called_at - error_deadline);
  };
  return std::ranges::none_of(world_.outages.all(), interfered);
}

/// Whether its messages may have been dropped at the listener. Nothing excuses that after a leave
/// that succeeded, or that failed only for the sake of other machines.
bool MessageCheck::counts_as_dead(const Process& sender, const Agent& listener) {
  if (sender.left_cleanly() || left_within_earshot(sender, listener)) return false;
  return sender.state == Process::State::dead || !sender.agent().alive() || has_successor(sender);
}

/// Whether the receiver's machine has heard the sender leave, and the sender's name has passed to a
/// successor. What the receiver is told of that successor has no bearing on the message.
bool MessageCheck::outlives_its_slot(const Operation& message, const Process& receiver) {
  const Process& sender = *message.owner;
  // One that has been announced can be reported lost before it has attached.
  const auto names_successor = [&](const wire::PeerReport& report) {
    return report.incarnation == wire::successor_of(sender.incarnation());
  };
  return receiver.agent().has_heard_leave_of(sender) &&
         (has_successor(sender) ||
          (sender.failed_after_leaving && std::ranges::any_of(receiver.reports, names_successor)));
}

/// A send that reported success must really have succeeded.
void MessageCheck::check_kept(const Operation& message, bool drained) {
  const Operation* taker = fates_[message.number].taker;
  if (taker != nullptr) {
    world_.timeline.require(
        taker->owner->incarnation() == message.report->incarnation &&
            (!message.synchronous || taker->posted.step < message.completed.step),
        "promise 4: {} reported a success that {} belies", message, *taker);
    return;
  }
  const auto receiver =
      std::ranges::find(world_.processes, message.report->incarnation, &Process::incarnation);
  if (receiver == world_.processes.end()) return;  // It never attached.
  world_.timeline.require(
      !message.synchronous || may_have_matched(message, *receiver, message.completed.step),
      "promise 4: {} succeeded without a receive", message);
  if (!drained || !receiver->present() || !receiver->receiving) return;

  Agent& origin = message.owner->agent();
  const bool sender_gone =
      counts_as_dead(*message.owner, receiver->agent()) || world_.superseded(receiver->agent());
  const bool given_up = std::ranges::any_of(receiver->standings, [&](const auto& entry) {
    return entry.second.gave_up > message.posted.step &&
           entry.first.slot == message.owner->id().slot &&
           world_.agent_named(receiver->agent(), entry.first.machine).site() == origin.site();
  });
  world_.timeline.require(sender_gone || given_up, "promise 4: {} succeeded, and never arrived",
                          message);
}

}  // namespace orrery::sim
