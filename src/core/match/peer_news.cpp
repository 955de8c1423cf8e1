#include "core/match/peer_news.hpp"

namespace orrery::core {

using Claim = Claims::Claim;

namespace {

/// Whether the receive names a peer that is done sending, of which the agent has yet to be asked.
bool waits_in_vain(const MatcherParts& parts, ContextQueues& queues, const PostedReceive& receive) {
  if (parts.peers.done_sending().empty() || receive.pattern.any_source()) return false;
  const Peer& source = parts.peers[receive.pattern.source];
  const wire::StandingNotice& standing = source.standing;
  return standing.is_done_sending != 0 && standing.obstacle == Cause::none &&
         standing.is_withheld == 0 && !source.has_asked_about_leave &&
         !parts.searcher.may_bring_message(standing.machine, receive) &&
         !queues.spares(receive.pattern);
}

/// A collective may succeed in spite of its probe's error. So that probe asks nothing about a
/// leaver, and fails with `no_message` instead.
bool is_collectives_probe(const ContextQueues& queues, const PostedReceive& receive) {
  return queues.context.value >= wire::private_contexts && receive.mode == wire::ReceiveMode::peek;
}

}  // namespace

/// Visits at least the contexts that hold a message of the peer.
template <typename Visit>
void PeerNews::for_contexts_of(wire::PeerId peer, Visit visit) {
  if (parts_.peers[peer].messages == 0) return;
  for (const Context context : parts_.contexts.concerning({&peer, 1}))
    visit(parts_.contexts[context]);
}

/// What is an obstacle to any receive of one source must be one to its oldest or its newest.
template <typename ObstacleTo>
void PeerNews::fail_receives(ContextQueues& queues, ObstacleTo obstacle_to) {
  const reserve::Vector<PoolIndex> affected = queues.posted.all_of_sources(
      [&](const PostedReceive& receive) { return obstacle_to(receive).has_value(); });
  for (const PoolIndex index : affected) {
    const Pattern& pattern = queues.posted[index].pattern;
    if (!pattern.any_source() && queues.spares(pattern)) continue;
    if (const std::optional<Obstacle> obstacle = obstacle_to(queues.posted[index]))
      parts_.output.fail(parts_.receives.take({&queues, index}).request, obstacle->cause,
                         obstacle->peer);
  }
  if (!affected.empty()) parts_.contexts.tidy(queues);
}

void PeerNews::apply(wire::StandingNotice notice) {
  const wire::PeerId peer = notice.peer;
  const bool is_quarantined = notice.quarantine != Cause::none;
  if (seals(notice)) parts_.output.host.seal(peer);
  if (notice.is_withheld == 0 && notice.loss == Cause::none) settle();

  if (notice.is_forgotten != 0)
    parts_.deliveries.write_off(
        [&](const PendingCopy& copy) { return copy.envelope.source == peer; });
  const Peer before = parts_.peers[peer];
  if (notice.is_withheld != 0) {
    notice.obstacle = Cause::none;
    notice.is_neglected = 0;
    if (notice.loss != Cause::none) notice.loss = before.standing.loss;
  }
  parts_.peers[peer].may_send_more =
      !is_quarantined && parts_.searcher.is_searching(notice.machine);
  parts_.peers.set(notice);
  if (notice.obstacle != Cause::none || notice.loss != Cause::none || notice.is_done_sending != 0)
    to_fail_.push_back(peer);
  // Only a search that begins now is sure to pass all that the peer has sent.
  if (notice.is_done_sending > before.standing.is_done_sending)
    parts_.searcher.look_again(notice.machine);
  if (notice.machine != before.standing.machine) {
    // The slot that it had there may have a new tenant.
    parts_.searcher.stop_shunning({before.standing.machine, peer.slot});
    parts_.searcher.look_again(notice.machine);
  }

  if (is_quarantined && !before.is_quarantined()) {
    parts_.peers[peer].last_removal = notice.quarantine;
    if (before.messages > 0) to_set_aside_.push_back(peer);
    messages_to_set_aside_ += before.messages;
    parts_.claims.for_each_from(peer, [&](Claim& claim) {
      if (claim.envelope.orphaned) return;
      claim.state = Claim::State::set_aside;
      claim.cause = notice.quarantine;
    });
  } else if (!is_quarantined && before.is_quarantined()) {
    parts_.searcher.stop_shunning({notice.machine, peer.slot});
    bring_back(peer, false);
  } else if (notice.frees_orphans != 0) {
    bring_back(peer, true);
  }
  if (notice.is_neglected != 0) fail_for_neglect(peer);
  if (notice.is_forgotten == 0) parts_.messages.report_if_drained(parts_.peers[peer]);
}

void PeerNews::apply_to_run(const wire::StandingNotice& notice) {
  // It only keeps messages from matching, and the same notice follows the event.
  if (notice.is_withheld != 0) return;
  if (notice.loss == Cause::none) settle();
  parts_.peers.set_run(notice);
  if (notice.loss != Cause::none) lost_machines_.push_back(notice.peer.machine);
}

void PeerNews::apply(const wire::DiscardNotice& notice) {
  set_messages_aside();
  if (!parts_.peers.is_quarantined(notice.peer))
    parts_.peers[notice.peer].last_removal = Cause::message_withdrawn;
  const bool is_direct = notice.which == wire::Discarded::direct;
  const bool everywhere = is_direct || notice.which == wire::Discarded::all;
  const auto is_meant = [&](const Envelope& envelope) {
    const wire::SequenceNumber sequence =
        is_direct ? envelope.sequence : wire::stream_position_of(envelope.sequence);
    return envelope.source == notice.peer && !envelope.orphaned && notice.first <= sequence &&
           sequence <= notice.last &&
           (envelope.at_sender || notice.which != wire::Discarded::waiting);
  };
  parts_.deliveries.write_off([&](const PendingCopy& copy) {
    return (everywhere || copy.is_set_aside) && is_meant(copy.envelope);
  });
  for_contexts_of(notice.peer, [&](ContextQueues& queues) {
    queues.for_all_messages([&](UnexpectedQueue& queue) {
      if (!everywhere && &queue != queues.set_aside.get()) return;
      for (const Envelope& envelope : queue.take_from({&notice.peer, 1}, is_meant))
        drop(queues, queue, envelope, notice.cause);
    });
  });
  parts_.claims.for_each_from(notice.peer, [&](Claim& claim) {
    if (is_meant(claim.envelope) && (everywhere || claim.state == Claim::State::set_aside))
      parts_.claims.drop(claim, notice.cause, Cause::message_withdrawn);
  });
}

void PeerNews::apply(const wire::OrphanNotice& notice) {
  parts_.output.host.seal(notice.peer);
  set_messages_aside();
  parts_.deliveries.orphan_loans(notice.peer);
  const auto orphan = [&](Envelope& envelope) { parts_.messages.orphan(envelope); };
  for_contexts_of(notice.peer, [&](ContextQueues& queues) {
    queues.for_all_messages(
        [&](UnexpectedQueue& queue) { queue.for_each_from(notice.peer, orphan); });
  });
  parts_.claims.for_each_from(notice.peer, [&](Claim& claim) { orphan(claim.envelope); });
}

reserve::Vector<Context> PeerNews::interrupted_by(const wire::InterruptionNotice& notice) {
  set_messages_aside();
  reserve::Vector<Context> broken;
  for_contexts_of(notice.peer, [&](ContextQueues& queues) {
    if (queues.context.value < wire::private_contexts) return;
    bool is_broken = false;
    queues.for_all_messages([&](UnexpectedQueue& queue) {
      queue.for_each_from(notice.peer, [&](const Envelope& envelope) {
        is_broken |=
            notice.by_leave != 0 ||
            (!envelope.orphaned && wire::stream_position_of(envelope.sequence) <= notice.last);
      });
    });
    if (is_broken) broken.push_back(queues.context);
  });
  return broken;
}

void PeerNews::settle() {
  set_messages_aside();
  if (!lost_machines_.empty()) {
    for (const Context context :
         parts_.contexts.awaiting_peers_on(std::exchange(lost_machines_, {})))
      fail_hopeless_receives(parts_.contexts[context]);
  }
  if (to_fail_.empty()) return;
  for (const Context context : contexts_awaiting(std::exchange(to_fail_, {})))
    fail_hopeless_receives(parts_.contexts[context]);
}

void PeerNews::set_messages_aside() {
  if (to_set_aside_.empty()) return;
  const reserve::Vector<wire::PeerId> peers = std::exchange(to_set_aside_, {});
  messages_to_set_aside_ = 0;
  const auto is_meant = [&](const auto& message) { return must_go_aside(message); };
  for (const Context context : parts_.deliveries.lenders_of(is_meant))
    set_aside_with_loans(parts_.contexts[context]);
  for (const Context context : parts_.contexts.concerning(peers)) {
    ContextQueues& queues = parts_.contexts[context];
    queues.for_receivable([&](UnexpectedQueue& queue) {
      for (const Envelope& envelope : queue.take_from(peers, is_meant))
        arrivals_.set_aside(queues, envelope);
    });
  }
}

bool PeerNews::must_go_aside(const Envelope& envelope) const {
  return !envelope.orphaned && parts_.peers.is_quarantined(envelope.source);
}

bool PeerNews::must_go_aside(const PendingCopy& copy) const {
  return copy.may_go_back && !copy.is_set_aside && must_go_aside(copy.envelope);
}

/// Only a walk of the whole queue shows where the lent messages are among the others.
void PeerNews::set_aside_with_loans(ContextQueues& queues) {
  for (const auto& place : queues.unexpected.places()) {
    if (const auto* index = std::get_if<PoolIndex>(&place)) {
      if (must_go_aside(queues.unexpected[*index]))
        arrivals_.set_aside(queues, queues.unexpected.take(*index));
    } else if (PendingCopy& copy = parts_.deliveries.pending(std::get<wire::RequestId>(place));
               must_go_aside(copy)) {
      Arrivals::set_loan_aside(copy);
    }
  }
}

void PeerNews::empty_out(ContextQueues& queues, Cause cause, std::uint64_t value) {
  for (const PoolIndex index : queues.posted.all())
    parts_.receives.fail({&queues, index}, cause, value);
  queues.for_all_messages([&](UnexpectedQueue& queue) {
    while (!queue.empty()) drop(queues, queue, queue.take(queue.oldest()), cause, value);
  });
}

/// For a message that has been taken from that queue.
void PeerNews::drop(const ContextQueues& queues, const UnexpectedQueue& queue,
                    const Envelope& envelope, Cause cause, std::uint64_t value) {
  if (&queue == queues.set_aside.get()) --parts_.peers[envelope.source].set_aside;
  parts_.messages.drop(envelope, cause, value);
}

std::optional<Obstacle> PeerNews::loss_of_member(Context context, std::uint64_t order) {
  std::optional<Obstacle> obstacle;
  parts_.peers.lost().find_run([&](wire::PeerRange peers, PeerTable::Loss loss) {
    return std::ranges::any_of(peers.each(), [&](wire::PeerId peer) {
      if (parts_.contexts.is_member(context, order, peer, loss.is_rank))
        obstacle = {loss.cause, peer};
      return obstacle.has_value();
    });
  });
  return obstacle;
}

std::optional<Obstacle> PeerNews::neglected_sender(ContextQueues& queues,
                                                   const PostedReceive& receive) {
  for (const wire::PeerId peer : parts_.peers.neglected()) {
    const Pattern pattern{peer, receive.pattern.tag, receive.pattern.ignore};
    if (may_be_held_back(peer, queues.context, receive) ||
        (queues.set_aside && queues.set_aside->find(pattern) != no_index)) {
      return Obstacle{Cause::peer_returned, peer};
    }
  }
  return std::nullopt;
}

void PeerNews::fail_hopeless_receives(ContextQueues& queues) {
  fail_receives(queues, [&](const PostedReceive& receive) {
    if (receive.pattern.any_source()) return loss_of_member(queues.context, receive.order);
    if (is_collectives_probe(queues, receive) && waits_in_vain(parts_, queues, receive))
      return std::optional{Obstacle{Cause::no_message, receive.pattern.source}};
    ask_about_leave(queues, receive);
    return obstacle_of_source(receive);
  });
}

std::optional<Obstacle> PeerNews::obstacle_of_source(const PostedReceive& receive) {
  const wire::StandingNotice& standing = parts_.peers[receive.pattern.source].standing;
  if (standing.obstacle == Cause::none ||
      (standing.is_done_sending != 0 &&
       parts_.searcher.may_bring_message(standing.machine, receive))) {
    return std::nullopt;
  }
  return Obstacle{standing.obstacle, standing.peer};
}

bool PeerNews::ask_about_leave(ContextQueues& queues, const PostedReceive& receive) {
  if (!waits_in_vain(parts_, queues, receive) || is_collectives_probe(queues, receive))
    return false;
  parts_.peers[receive.pattern.source].has_asked_about_leave = true;
  parts_.output.submit(wire::WatchCommand{.is_in_vain = 1, .peer = receive.pattern.source});
  return true;
}

void PeerNews::note_progress_of_search(wire::MachineId machine) {
  for (const wire::PeerId peer : parts_.peers.done_sending()) {
    if (parts_.peers[peer].standing.machine == machine) to_fail_.push_back(peer);
  }
}

void PeerNews::fail_for_neglect(wire::PeerId peer) {
  settle();
  for (const Context context : contexts_awaiting({peer})) {
    ContextQueues& queues = parts_.contexts[context];
    if (queues.set_aside) {
      queues.set_aside->for_each_from(
          peer, [&](const Envelope& envelope) { arrivals_.fail_receives_for(queues, envelope); });
    }
    fail_receives(queues, [&](const PostedReceive& receive) {
      const bool fails = receive.pattern.any_source() && may_be_held_back(peer, context, receive);
      return fails ? std::optional{Obstacle{Cause::peer_returned, peer}} : std::nullopt;
    });
  }
}

/// Whether the peer's machine may hold back a message of it for that wildcard.
bool PeerNews::may_be_held_back(wire::PeerId peer, Context context, const PostedReceive& receive) {
  const wire::StandingNotice& standing = parts_.peers[peer].standing;
  return parts_.searcher.is_searching(standing.machine) &&
         parts_.contexts.is_member(context, receive.order, peer, standing.is_rank != 0);
}

reserve::Vector<Context> PeerNews::contexts_awaiting(reserve::Vector<wire::PeerId> peers) {
  const auto is_rank = [&](wire::PeerId peer) { return parts_.peers[peer].standing.is_rank != 0; };
  if (std::ranges::any_of(peers, is_rank)) peers.push_back(wire::any_peer);
  return parts_.contexts.concerning(peers);
}

/// Puts the messages that were set aside through matching again, in their order.
void PeerNews::bring_back(wire::PeerId peer, bool only_orphans) {
  const auto is_meant = [&](const Envelope& envelope) {
    return envelope.source == peer && (envelope.orphaned || !only_orphans);
  };
  // The host keeps a loss from the application until such a copy has ended, so there is none as a
  // rule. Its message could not go back, as later ones are about to pass it.
  parts_.deliveries.write_off(
      [&](const PendingCopy& copy) { return copy.is_set_aside && is_meant(copy.envelope); });
  for_contexts_of(peer, [&](ContextQueues& queues) {
    if (!queues.set_aside) return;
    for (const Envelope& envelope : queues.set_aside->take_from({&peer, 1}, is_meant))
      arrivals_.present(queues, envelope);
    if (queues.set_aside->empty() && !queues.set_aside->has_gaps()) queues.set_aside.reset();
  });
  parts_.claims.for_each_from(peer, [&](Claim& claim) {
    if (is_meant(claim.envelope)) claim.state = Claim::State::held;
  });
}

}  // namespace orrery::core
