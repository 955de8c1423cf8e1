#include "core/match/stalls.hpp"

namespace orrery::core {

void Stalls::copied(wire::RequestId request, bool succeeded, ByteView payload) {
  const PendingCopy copy = parts_.deliveries.take_pending(request);
  if (copy.claim) return parts_.claims.end_copy(copy, succeeded);
  if (copy.lender != nullptr) {
    arrivals_.end_loan(copy, succeeded, payload);
    return stop_awaiting_loan(*copy.lender);
  }
  if (copy.queues == nullptr) return parts_.deliveries.end_copy(copy, succeeded);
  const SharedBytes room = std::exchange(copy.queues->stall->unfilled, nullptr);
  if (room && (!succeeded || copy.queue->marked() == no_index)) copy_bytes(room.get(), payload);
  end(copy, succeeded);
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
  for (const PendingCopy& copy : std::exchange(withheld_, {})) end(copy, false);
}

void Stalls::write_off_loans(wire::PeerId source) {
  const Pattern all{.source = source, .ignore = UINT64_MAX};
  const auto is_meant = [&](const Envelope& lent) { return all.accepts(lent.source, lent.tag); };
  while (true) {
    const reserve::Set<Context> waiting = parts_.deliveries.write_off(is_meant);
    if (waiting.empty()) return;
    for (const Context context : waiting) stop_awaiting_loan(parts_.contexts[context]);
  }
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
  } else if (arrivals_.is_receiving() && parts_.peers[copy.report.peer].standing.is_withheld != 0) {
    return withheld_.push_back(copy);
  } else {
    fail_without_message(copy);
  }
  copy.queues->stall->is_copying = false;
  catch_up(*copy.queues);
}

void Stalls::fail_without_message(const PendingCopy& copy) {
  const std::optional<std::uint64_t> blame = parts_.contexts.closure(copy.queues->context);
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
    if (found == no_index) continue;
    if (arrivals_.stalls_for_loan(queues, position.receive(), queues.unexpected[found].source))
      return;
    arrivals_.hand_over(receives.take(position), queues, queues.unexpected, found);
  }
  while (!stall.is_copying && !stall.backlog.empty()) {
    end_cancels_before_backlog(stall);
    const PoolIndex oldest = stall.backlog.oldest();
    const Envelope& envelope = stall.backlog[oldest];
    if (const PoolIndex found = queues.posted.find(envelope.source, envelope.tag);
        found != no_index) {
      if (arrivals_.stalls_for_loan(queues, queues.posted[found], envelope.source)) return;
      arrivals_.hand_over(receives.take({&queues, found}), queues, stall.backlog, oldest);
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
