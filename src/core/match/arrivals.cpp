#include "core/match/arrivals.hpp"

namespace orrery::core {

using wire::ReceiveMode;

void Arrivals::arrive(const wire::Arrival& arrival, ByteView payload) {
  latest_ = Stamp(arrival.stamp);
  if (!meet_usual(arrival, payload)) arrive_unusual(arrival, payload);
}

WaitingReceives::Position Arrivals::find_taker(Context context, wire::PeerId source, Tag tag) {
  if (!is_receiving_ || parts_.searcher.has_cancels() || parts_.peers.is_quarantined(source) ||
      parts_.contexts.closure(context)) {
    return {};
  }
  ContextQueues& queues = parts_.contexts[context];
  if (queues.stall || queues.unexpected.has_gaps()) return {};
  const PoolIndex found = queues.posted.find(source, tag);
  if (found == no_index || queues.posted[found].mode != ReceiveMode::take) return {};
  return {&queues, found};
}

/// Most messages are short, have succeeded, and find a receive. This does for those what the next
/// function would, at half the cost. False if the message is still to be dealt with.
[[gnu::flatten]] bool Arrivals::meet_usual(const wire::Arrival& arrival, ByteView payload) {
  if (arrival.sender_waits != 0 || arrival.length > wire::inline_limit || arrival.is_pick != 0 ||
      payload.size() != arrival.length || arrival.proposal != Protocol::eager) {
    return false;
  }
  const auto found = find_taker(arrival.context, arrival.ticket.source, arrival.tag);
  if (found.queues == nullptr) return false;
  ContextQueues& queues = *found.queues;
  const PostedReceive& receive = parts_.receives.take(found);
  const Delivery outcome = parts_.deliveries.copy(receive, queues.context, envelope_of(arrival),
                                                  arrival.incarnation, payload);
  if (outcome == Delivery::refused) return false;
  if (outcome == Delivery::lent) lend(receive.request, queues);
  parts_.messages.pass(arrival, payload);
  return true;
}

void Arrivals::arrive_unusual(const wire::Arrival& arrival, ByteView payload) {
  if (!is_receiving_) return refuse(arrival, payload, Cause::closed, 0);
  if (const auto blame = parts_.contexts.closure(arrival.context))
    return refuse(arrival, payload, Cause::group_broken, *blame);

  const wire::PeerId source = arrival.ticket.source;
  ContextQueues& queues = parts_.contexts[arrival.context];
  if (arrival.repeats == 0) parts_.searcher.finish_cancels_before(arrival);
  const bool is_quarantined = parts_.peers.is_quarantined(source);
  if (is_quarantined) parts_.searcher.note_bypass(queues, source, arrival.tag);
  if (!is_quarantined && !queues.is_stalled()) {
    const bool is_taken = meet_receive(queues, arrival, payload);
    if (arrival.is_pick != 0) parts_.searcher.note_pick(arrival, is_taken);
    if (is_taken) return;
  }

  if (arrival.is_pick != 0) {
    decide(arrival, false);
    if (queues.is_stalled()) queues.stall->bypassed.insert(parts_.searcher.distrust(source));
    parts_.messages.pass(arrival, payload);
  } else if (is_quarantined) {
    const Envelope envelope = parts_.messages.keep(arrival, payload);
    set_aside(queues, envelope);
    if (parts_.peers[source].standing.is_neglected != 0) fail_receives_for(queues, envelope);
  } else {
    keep(queues, parts_.messages.keep(arrival, payload));
  }
}

void Arrivals::present(ContextQueues& queues, const Envelope& envelope) {
  --parts_.peers[envelope.source].set_aside;
  while (!queues.is_stalled()) {
    const PoolIndex found = queues.posted.find(envelope.source, envelope.tag);
    if (found == no_index || stalls_for_loan(queues, queues.posted[found], envelope.source)) break;
    const PostedReceive receive = parts_.receives.take({&queues, found});
    const Delivery outcome = offer(receive, queues.context, envelope);
    if (outcome == Delivery::tentative) keep_marked(receive.request, queues, envelope);
    if (outcome == Delivery::lent) lend(receive.request, queues);
    if (outcome != Delivery::refused) return;
  }
  keep(queues, envelope);
}

void Arrivals::hand_over(const PostedReceive& receive, ContextQueues& queues,
                         UnexpectedQueue& queue, PoolIndex message) {
  const Delivery outcome = offer(receive, queues.context, queue[message]);
  if (parts_.messages.are_many_left_behind() && outcome != Delivery::refused &&
      &queue == &queues.unexpected && parts_.deliveries.has_notices()) [[unlikely]] {
    read_ahead_.note_match(queues, message, receive.pattern);
  }
  if (outcome == Delivery::lent)
    lend(receive.request, queues, &queue == &queues.unexpected ? message : no_index);
  if (outcome == Delivery::taken || outcome == Delivery::lent) queue.take(message);
  if (outcome == Delivery::tentative) mark(receive.request, queues, queue, message);
}

[[gnu::noinline]] void Arrivals::lend(wire::RequestId request, ContextQueues& queues,
                                      PoolIndex message) {
  queues.unexpected.leave_gap(request, message);
  parts_.deliveries.lend(request, queues);
}

bool Arrivals::stalls_for_loan(ContextQueues& queues, const PostedReceive& receive,
                               wire::PeerId source) {
  if (!queues.unexpected.has_gaps() ||
      !parts_.deliveries.accepts_loan(queues.context, receive.pattern, source)) {
    return false;
  }
  begin_stall(queues).awaits_loan = true;
  return true;
}

bool Arrivals::end_loan(const PendingCopy& copy, bool is_used, ByteView payload) {
  ContextQueues& queues = *copy.lender;
  const Envelope& lent = copy.envelope;
  const wire::RequestId request = copy.report.request;
  if (is_used || !copy.may_go_back || !is_receiving_ || parts_.contexts.closure(queues.context)) {
    queues.unexpected.close_gap(request);
    if (copy.is_set_aside) queues.set_aside->close_gap(request);
    if (copy.may_go_back) parts_.messages.end_loan(lent.source);
    return false;
  }
  // An orphan names its own sender, and the peer's record may be its successor's by now.
  const wire::Arrival again{.context = queues.context,
                            .ticket = {.source = lent.source, .sequence = lent.sequence},
                            .incarnation = parts_.peers[lent.source].incarnation,
                            .tag = lent.tag,
                            .immediate = lent.immediate,
                            .length = lent.length};
  Envelope envelope = parts_.messages.keep(again, payload);
  parts_.messages.end_loan(lent.source);
  if (lent.orphaned) envelope.orphan(lent.sender_of_orphan());
  (copy.is_set_aside ? *queues.set_aside : queues.unexpected).fill_gap(request, envelope, latest_);
  parts_.contexts.list(queues, lent.source);
  if (copy.is_set_aside) {
    queues.unexpected.close_gap(request);
    ++parts_.peers[lent.source].set_aside;
    if (parts_.peers[lent.source].standing.is_neglected != 0) fail_receives_for(queues, envelope);
    return true;
  }
  // Any receive that waits may accept it.
  if (!queues.stall) begin_stall(queues).awaits_loan = true;
  queues.stall->receives.clear();
  for (const PoolIndex index : queues.posted.all())
    queues.stall->receives.push_back({queues.posted[index].request, queues.posted[index].order});
  return true;
}

void Arrivals::set_aside(ContextQueues& queues, const Envelope& envelope) {
  if (!queues.set_aside) queues.set_aside = reserve::make_unique<UnexpectedQueue>();
  queues.set_aside->push(envelope);
  ++parts_.peers[envelope.source].set_aside;
  parts_.contexts.list(queues, envelope.source);
}

void Arrivals::set_loan_aside(PendingCopy& copy) {
  ContextQueues& queues = *copy.lender;
  if (!queues.set_aside) queues.set_aside = reserve::make_unique<UnexpectedQueue>();
  queues.set_aside->leave_gap(copy.report.request);
  copy.is_set_aside = true;
}

void Arrivals::fail_receives_for(ContextQueues& queues, const Envelope& envelope) {
  for (PoolIndex found = queues.posted.find(envelope.source, envelope.tag); found != no_index;
       found = queues.posted.find(envelope.source, envelope.tag)) {
    parts_.output.fail(parts_.receives.take({&queues, found}).request, Cause::peer_returned,
                       envelope.source);
  }
}

/// False unless a receive or a claim takes the message.
bool Arrivals::meet_receive(ContextQueues& queues, const wire::Arrival& arrival, ByteView payload) {
  const wire::PeerId source = arrival.ticket.source;
  while (true) {
    const PoolIndex found = queues.posted.find(source, arrival.tag);
    if (found == no_index) return false;
    if (arrival.is_pick != 0 && !parts_.searcher.covers(source, queues.posted[found])) return false;
    if (stalls_for_loan(queues, queues.posted[found], source)) return false;
    const PostedReceive receive = parts_.receives.take({&queues, found});
    const Envelope envelope = envelope_of(arrival);
    if (receive.mode == ReceiveMode::peek) {
      parts_.deliveries.show(receive, queues.context, envelope, arrival.incarnation);
      continue;
    }
    if (receive.mode == ReceiveMode::claim) {
      decide(arrival, true);
      parts_.claims.add(receive, queues.context, parts_.messages.keep(arrival, payload));
      return true;
    }
    if (arrival.proposal != Protocol::eager || payload.size() != arrival.length) {
      decide(arrival, true);
      if (parts_.deliveries.fetch(receive, queues.context, envelope, arrival.incarnation) ==
          Delivery::tentative) {
        SharedBytes no_room;
        keep_marked(receive.request, queues, parts_.messages.keep(arrival, payload, &no_room));
        return true;
      }
    } else {
      // For a pick, the release that follows the copy stands for the verdict.
      const Delivery outcome =
          parts_.deliveries.copy(receive, queues.context, envelope, arrival.incarnation, payload);
      if (outcome == Delivery::refused) continue;
      if (outcome == Delivery::lent) lend(receive.request, queues);
      if (outcome == Delivery::tentative) [[unlikely]] {
        SharedBytes& room = begin_stall(queues).unfilled;
        keep_marked(receive.request, queues, parts_.messages.keep(arrival, payload, &room));
        return true;
      }
      if (arrival.is_pick != 0 && parts_.deliveries.is_pending(receive.request))
        decide(arrival, true);
    }
    parts_.messages.pass(arrival, payload);
    return true;
  }
}

/// The agent refuses such messages itself, once it has heard the reason.
void Arrivals::refuse(const wire::Arrival& arrival, ByteView payload, Cause cause,
                      std::uint64_t value) {
  if (arrival.sender_waits != 0)
    parts_.output.submit(
        wire::ReleaseCommand{.cause = cause, .ticket = arrival.ticket, .value = value});
  parts_.messages.pass(arrival, payload);
}

void Arrivals::decide(const wire::Arrival& arrival, bool is_taken) {
  if (arrival.is_pick != 0)
    parts_.output.submit(wire::VerdictCommand{.is_taken = is_taken, .ticket = arrival.ticket});
}

Delivery Arrivals::offer(const PostedReceive& receive, Context context, const Envelope& envelope) {
  if (receive.mode == ReceiveMode::take)
    return parts_.deliveries.deliver(receive, context, envelope);
  if (receive.mode == ReceiveMode::claim) {
    parts_.claims.add(receive, context, envelope);
    return Delivery::taken;
  }
  parts_.deliveries.show(receive, context, envelope, parts_.messages.sender_of(envelope));
  return Delivery::refused;
}

ContextStall& Arrivals::begin_stall(ContextQueues& queues) {
  if (!queues.stall) queues.stall = reserve::make_unique<ContextStall>();
  queues.stall->is_copying = true;
  return *queues.stall;
}

void Arrivals::keep_marked(wire::RequestId request, ContextQueues& queues,
                           const Envelope& envelope) {
  ContextStall& stall = begin_stall(queues);
  mark(request, queues, stall.backlog, stall.push(envelope, latest_));
  parts_.contexts.list(queues, envelope.source);
}

void Arrivals::mark(wire::RequestId request, ContextQueues& queues, UnexpectedQueue& queue,
                    PoolIndex message) {
  begin_stall(queues);
  queue.mark(message);
  PendingCopy& copy = parts_.deliveries.pending(request);
  copy.queues = &queues;
  copy.queue = &queue;
}

}  // namespace orrery::core
