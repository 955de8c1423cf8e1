#include "core/match/deliveries.hpp"

#include "wire/sighting.hpp"

namespace orrery::core {

void Deliveries::show(const PostedReceive& peek, Context context, const Envelope& envelope,
                      Incarnation sender) {
  if (!peek.is_dropped) return output_.complete(describe(peek, envelope, sender));
  output_.complete(wire::Sighting{context, envelope.source, envelope.tag}.as_end_of(peek.request));
}

Delivery Deliveries::fetch(const PostedReceive& receive, Context context, const Envelope& envelope,
                           Incarnation sender) {
  if (envelope.collecting && !has_notices_) {
    output_.fail(receive.request, Cause::system, envelope.source);
    return Delivery::refused;
  }
  wire::CompletionReport report = describe(receive, envelope, sender);
  const std::size_t place = wire::MatcherStatus::class_of(envelope.ticket());
  if (envelope.collecting && !status_.collection_marks[place].try_to_match(notices_read_[place])) {
    pending_[receive.request.value] = {report, envelope, receive.buffer.length};
    undecided_[key_of(envelope.ticket())] = receive.request;
    // If the mark was raised for another message, this one's notice might be long in coming.
    output_.submit(wire::CollectCommand{.calls_off = 1,
                                        .context = context,
                                        .ticket = envelope.ticket(),
                                        .length = envelope.length});
    return Delivery::tentative;
  }
  output_.tracer.reached(wire::Milestone::matched, {}, report, envelope.proposal,
                         envelope.sequence);
  if (envelope.orphaned) {
    report.cause = Cause::message_withdrawn;
    output_.complete(report);
    return Delivery::taken;
  }
  wire::FetchCommand fetch{.proposal = envelope.proposal,
                           .request = receive.request,
                           .ticket = envelope.ticket(),
                           .context = context,
                           .incarnation = sender,
                           .tag = envelope.tag,
                           .immediate = envelope.immediate,
                           .length = envelope.length,
                           .buffer = receive.buffer};
  if (!envelope.collecting) {
    hand_over(fetch);
    return Delivery::taken;
  }
  awaited_[receive.request.value] = {fetch};
  awaiting_[key_of(fetch.ticket)] = receive.request;
  // The payload may be far back among those that no receive waits for.
  fetch.condition = wire::FetchCondition::unless_asked_for;
  output_.host.fetch(fetch);
  return Delivery::taken;
}

Delivery Deliveries::deliver(const PostedReceive& receive, Context context,
                             const Envelope& envelope, bool is_claimed) {
  const Incarnation sender = messages_.sender_of(envelope);
  const Delivery outcome = envelope.at_sender ? fetch(receive, context, envelope, sender)
                                              : copy(receive, context, envelope, sender,
                                                     messages_.payload_of(envelope), is_claimed);
  if (outcome == Delivery::taken || outcome == Delivery::lent) messages_.release(envelope);
  return outcome;
}

void Deliveries::lend(wire::RequestId request, ContextQueues& lender) {
  pending(request).lender = &lender;
  loans_.insert(loan_of(pending(request)));
}

bool Deliveries::accepts_loan(Context context, const Pattern& pattern, wire::PeerId source) const {
  const Tag lowest{pattern.tag.value & ~pattern.ignore};
  const Tag highest{pattern.tag.value | pattern.ignore};
  return std::any_of(
      loans_.lower_bound({context, source, lowest, {0}}),
      loans_.upper_bound({context, source, highest, {UINT32_MAX}}), [&](const Loan& loan) {
        return pattern.accepts(source, loan.tag) && !pending_.at(loan.request.value).is_set_aside;
      });
}

reserve::Set<Context> Deliveries::lenders_of(LoanTest is_meant) const {
  reserve::Set<Context> lenders;
  for (const Loan& loan : loans_) {
    if (is_meant(pending_.at(loan.request.value))) lenders.insert(loan.context);
  }
  return lenders;
}

void Deliveries::write_off(LoanTest is_meant) {
  std::erase_if(loans_, [&](const Loan& loan) {
    PendingCopy& copy = pending(loan.request);
    if (!is_meant(copy)) return false;
    copy.may_go_back = false;
    messages_.end_loan(loan.source);
    return true;
  });
}

void Deliveries::recall_followers(const PendingCopy& leader) {
  for (PendingCopy& copy : pending_ | std::views::values) {
    if (copy.is_follower && copy.lender == leader.lender &&
        copy.envelope.source == leader.envelope.source) {
      copy.is_recalled = true;
    }
  }
}

void Deliveries::orphan_loans(wire::PeerId source) {
  for (const Loan& loan : loans_) {
    PendingCopy& copy = pending(loan.request);
    if (loan.source == source) copy.envelope.orphan(copy.report.incarnation);
  }
}

PendingCopy Deliveries::take_pending(wire::RequestId request) {
  const PendingCopy copy = pending_.extract(request.value).mapped();
  if (copy.lender != nullptr) loans_.erase(loan_of(copy));
  return copy;
}

bool Deliveries::apply(const wire::PayloadNotice& notice, ByteView payload) {
  if (notice.outcome == wire::Collection::collected)
    ++notices_read_[wire::MatcherStatus::class_of(notice.ticket)];
  return end_wait_for(notice, payload);
}

bool Deliveries::end_wait_for(const wire::PayloadNotice& notice, ByteView payload) {
  const auto entry = awaiting_.extract(key_of(notice.ticket));
  if (!entry) return false;
  const auto [fetch, is_abandoned] = awaited_.extract(entry.mapped().value).mapped();
  if (notice.outcome == wire::Collection::uncollected) {
    hand_over(fetch);
    if (is_abandoned) abandon(fetch.request);
  } else if (notice.outcome != wire::Collection::fetching) {
    wire::CompletionReport report = fetch.report();
    const Envelope envelope{.length = fetch.length,
                            .at_sender = true,
                            .collecting = true,
                            .sequence = fetch.ticket.sequence,
                            .source = report.peer,
                            .payload = fetch.ticket.proof};
    const Copy outcome = begin_copy(report, fetch.buffer.length, envelope, payload);
    if (outcome == Copy::bad_buffer) report.cause = Cause::bad_buffer;
    if (outcome != Copy::pending) conclude(report, envelope);
  }
  return true;
}

std::optional<PendingCopy> Deliveries::take_undecided(const wire::PayloadNotice& notice) {
  const auto entry = undecided_.extract(key_of(notice.ticket));
  return entry ? std::optional{take_pending(entry.mapped())} : std::nullopt;
}

std::optional<PendingCopy> Deliveries::take_any_undecided(bool only_abandoned) {
  const auto found = std::ranges::find_if(undecided_, [&](const auto& entry) {
    return !only_abandoned || pending(entry.second).is_abandoned;
  });
  if (found == undecided_.end()) return std::nullopt;
  return take_pending(undecided_.extract(found).mapped());
}

/// The payload may wait for a slow page of its sender, which an abandoned receive must not.
void Deliveries::abandon(wire::RequestId request) {
  const auto found = awaited_.find(request.value);
  if (found != awaited_.end() && !std::exchange(found->second.is_abandoned, true)) {
    wire::FetchCommand fetch = found->second.fetch;
    fetch.condition = wire::FetchCondition::unless_answered;
    output_.host.fetch(fetch);
  }
  if (is_pending(request)) pending(request).is_abandoned = true;
  if (!has_left_) output_.submit(wire::CancelCommand{.abandon = 1, .request = request});
}

void Deliveries::hand_over(const wire::FetchCommand& fetch) {
  if (!has_left_) return output_.host.fetch(fetch);
  wire::CompletionReport report = fetch.report();
  report.cause = Cause::closed;
  output_.complete(report);
}

}  // namespace orrery::core
