#include "core/match/stalls.hpp"

namespace orrery::core {

void Stalls::copied(wire::RequestId request, bool succeeded, ByteView payload) {
  if (parts_.deliveries.pending(request).lender != nullptr) news_.set_messages_aside();
  const PendingCopy copy = parts_.deliveries.take_pending(request);
  if (copy.claim) return parts_.claims.end_copy(copy, succeeded);
  if (copy.lender != nullptr) return end_loan(copy, succeeded, payload);
  if (copy.queues == nullptr) return parts_.deliveries.end_copy(copy, succeeded);
  const SharedBytes room = std::exchange(copy.queues->stall->unfilled, nullptr);
  if (room && (!succeeded || copy.queue->marked() == no_index)) copy_bytes(room.get(), payload);
  end(copy, succeeded);
}

void Stalls::end_loan(const PendingCopy& copy, bool succeeded, ByteView payload) {
  const bool has_gone_back = arrivals_.end_loan(copy, succeeded && !copy.is_recalled, payload);
  if (copy.is_recalled) {
    fail_follower(copy);
  } else if (has_gone_back) {
    parts_.deliveries.recall_followers(copy);
    parts_.output.fail(copy.report.request, Cause::bad_buffer, copy.report.peer);
  } else {
    parts_.deliveries.end_copy(copy, succeeded);
  }
  stop_awaiting_loan(*copy.lender);
}

void Stalls::fail_follower(const PendingCopy& copy) {
  is_news_withheld(copy) ? withheld_.push_back(copy) : fail_without_message(copy);
}

bool Stalls::is_news_withheld(const PendingCopy& copy) {
  return arrivals_.is_receiving() && parts_.peers[copy.report.peer].standing.is_withheld != 0;
}

void Stalls::match_again(const PendingCopy& copy) {
  const wire::RequestId request = copy.report.request;
  if (copy.claim) {
    parts_.claims.match_again(copy);
  } else if (copy.queue->marked() == no_index) {
    end(copy, false);
  } else {
    copy.queues->stall->is_copying = false;
    const PoolIndex message = copy.queue->marked();
    copy.queue->mark(no_index);
    arrivals_.hand_over({.pattern = {copy.envelope.source, copy.envelope.tag},
                         .buffer = {copy.report.address, copy.room},
                         .request = request},
                        *copy.queues, *copy.queue, message);
    catch_up(*copy.queues);
  }
  if (copy.is_abandoned) parts_.deliveries.abandon(request);
}

void Stalls::retry() {
  for (const PendingCopy& copy : std::exchange(withheld_, {}))
    copy.is_recalled ? fail_follower(copy) : end(copy, false);
}

void Stalls::write_off_loans() {
  const auto is_awaited = [](const PendingCopy& copy) { return copy.lender->awaits_loan(); };
  reserve::Set<Context> waiting;
  do {
    waiting = parts_.deliveries.lenders_of(is_awaited);
    parts_.deliveries.write_off([](const PendingCopy& /*copy*/) { return true; });
    for (const Context context : waiting) stop_awaiting_loan(parts_.contexts[context]);
  } while (!waiting.empty());
}

void Stalls::match_followers_of(wire::PeerId source) {
  departing_ = source;
  stop_awaiting_loans_of(source);
  departing_.reset();
}

void Stalls::stop_awaiting_loans_of(wire::PeerId source) {
  const auto is_awaited = [&](const PendingCopy& copy) {
    return copy.envelope.source == source && copy.lender->awaits_loan();
  };
  for (const Context context : parts_.deliveries.lenders_of(is_awaited))
    stop_awaiting_loan(parts_.contexts[context]);
}

/// It stalls again if it was waiting for another one.
void Stalls::stop_awaiting_loan(ContextQueues& queues) {
  if (!queues.awaits_loan()) return;
  news_.settle();
  queues.stall->awaits_loan = queues.stall->is_copying = false;
  catch_up(queues);
}

void Stalls::end(const PendingCopy& copy, bool succeeded) {
  const PoolIndex message = copy.queue->marked();
  if (message != no_index && succeeded) {
    parts_.messages.release(copy.queue->take(message));
    parts_.deliveries.conclude(copy.report, copy.envelope);
  } else if (message != no_index) {
    copy.queue->mark(no_index);
    parts_.output.fail(copy.report.request, Cause::bad_buffer, copy.report.peer);
  } else if (is_news_withheld(copy)) {
    return withheld_.push_back(copy);
  } else {
    fail_without_message(copy);
  }
  copy.queues->stall->is_copying = false;
  catch_up(*copy.queues);
}

void Stalls::fail_without_message(const PendingCopy& copy) {
  const std::optional<std::uint64_t> blame =
      copy.queues != nullptr ? parts_.contexts.closure(copy.queues->context) : std::nullopt;
  Cause cause = parts_.peers[copy.report.peer].last_removal;
  if (blame) cause = Cause::group_broken;
  if (!arrivals_.is_receiving()) cause = Cause::closed;
  parts_.output.fail(copy.report.request, cause, copy.report.peer, blame.value_or(0));
}

void Stalls::catch_up(ContextQueues& queues) {
  ContextStall& stall = *queues.stall;
  WaitingReceives& receives = parts_.receives;
  // The unexpected messages are older than the backlog, and only the new receives accept any.
  for (; !stall.is_copying && !stall.receives.empty(); stall.receives.pop_front()) {
    const auto position =
        receives.find(stall.receives.front().request, stall.receives.front().order);
    if (position.queues == nullptr) continue;
    const PoolIndex found = queues.unexpected.find(position.receive().pattern);
    if (found != no_index && !try_to_match(position, queues.unexpected, found)) return;
  }
  while (!stall.is_copying && !stall.backlog.empty()) {
    end_cancels_before_backlog(stall);
    const PoolIndex oldest = stall.backlog.oldest();
    const Envelope& envelope = stall.backlog[oldest];
    if (const PoolIndex found = queues.posted.find(envelope.source, envelope.tag);
        found != no_index) {
      if (!try_to_match({&queues, found}, stall.backlog, oldest)) return;
    } else {
      arrivals_.keep(queues, stall.backlog.take(oldest));
    }
  }
  if (stall.is_copying) return;

  const reserve::Unique<ContextStall> ended = std::move(queues.stall);
  // A leaver's last messages may have kept receives from failing, and have gone to others.
  if (ended->has_spared_receives) news_.fail_hopeless_receives(queues);
  for (const wire::MachineId machine : ended->bypassed) parts_.searcher.look_again(machine);
  const auto carry_out = [&](const ContextStall::Cancel& cancel) {
    const auto position = receives.find(cancel.receive.request, cancel.receive.order);
    if (position.queues != nullptr) parts_.searcher.cancel(position, cancel.cause);
  };
  std::ranges::for_each(ended->cancels, carry_out);
  std::ranges::for_each(ended->probes, carry_out);
}

/// False if the context has stalled for a loan instead.
bool Stalls::try_to_match(WaitingReceives::Position position, UnexpectedQueue& queue,
                          PoolIndex message) {
  ContextQueues& queues = *position.queues;
  Deliveries& deliveries = parts_.deliveries;
  const Envelope envelope = queue[message];
  const PostedReceive receive = position.receive();
  const bool follows = envelope.source == departing_ && !envelope.orphaned && !envelope.at_sender &&
                       envelope.length <= wire::inline_limit &&
                       receive.mode == wire::ReceiveMode::take &&
                       deliveries.accepts_loan(queues.context, receive.pattern, envelope.source);
  if (!follows && arrivals_.stalls_for_loan(queues, receive, envelope.source)) return false;
  deliveries.set_queues_copies(follows);
  arrivals_.hand_over(parts_.receives.take(position), queues, queue, message);
  deliveries.set_queues_copies(false);
  if (!follows) return true;
  if (deliveries.is_pending(receive.request)) {
    deliveries.pending(receive.request).is_follower = true;
  } else {
    // The host has had no memory to put the copy off, so this message has passed the lent ones.
    deliveries.write_off([&](const PendingCopy& copy) {
      return copy.lender == &queues && copy.envelope.source == envelope.source;
    });
  }
  return true;
}

/// Those that came before every message that is left.
void Stalls::end_cancels_before_backlog(ContextStall& stall) {
  const std::uint64_t offered = stall.pushes - stall.backlog.size();
  for (; !stall.cancels.empty() && stall.cancels.front().pushes <= offered;
       stall.cancels.pop_front()) {
    const ContextStall::Cancel& cancel = stall.cancels.front();
    const auto position = parts_.receives.find(cancel.receive.request, cancel.receive.order);
    if (position.queues != nullptr) parts_.receives.fail(position, cancel.cause);
  }
}

}  // namespace orrery::core
