#include "core/match/waiting_sends.hpp"

namespace orrery::core {

void WaitingSends::apply(const wire::PayloadNotice& notice, ByteView payload) {
  const bool is_recalled = recalled_.erase(key_of(notice.ticket)) > 0;
  const bool is_matched = deliveries_.apply(notice, payload);
  if (Envelope* claimed = claims_.end_collection(notice.ticket))
    return messages_.end_collection(*claimed, payload);
  const Found found = is_matched ? Found{} : find(notice.context, notice.ticket);
  if (found.queue == nullptr) return credits_.give_back(0, payload.size());
  if (is_recalled && payload.empty() && found.index != found.queue->marked())
    return messages_.drop(found.queue->take(found.index), Cause::cancelled);
  found.queue->change(found.index,
                      [&](Envelope& envelope) { messages_.end_collection(envelope, payload); });
}

void WaitingSends::apply(const wire::RecallNotice& notice) {
  const Found found = find(notice.context, notice.ticket);
  if (found.queue == nullptr) return;
  if ((*found.queue)[found.index].collecting) {
    recalled_.insert(key_of(notice.ticket));
  } else {
    messages_.drop(found.queue->take(found.index), Cause::cancelled);
  }
}

WaitingSends::Found WaitingSends::find(Context context, const wire::Ticket& ticket) {
  Found found;
  contexts_[context].for_all_messages([&](UnexpectedQueue& queue) {
    if (found.queue != nullptr) return;
    found.index = queue.find_waiting(ticket.source, ticket.sequence);
    if (found.index != no_index) found.queue = &queue;
  });
  return found;
}

}  // namespace orrery::core
