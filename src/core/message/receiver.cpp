// Posts receives, and gives them the messages that are kept.
#include "core/message/receiver.hpp"

#include "wire/sighting.hpp"

namespace orrery::core {
namespace {

/// An endpoint with more contexts than this has its unused ones forgotten.
constexpr std::size_t idle_contexts_kept = 64;
constexpr std::size_t contexts_in_a_sweep = 1024;

/// Looks at a few in turn, and at more while new ones come, so that those can't outrun it.
void forget_idle_contexts(Endpoint& endpoint) {
  auto& contexts = endpoint.contexts;
  const std::size_t added = contexts.size() - std::min(contexts.size(), endpoint.contexts_swept);
  endpoint.recent_queues = nullptr;
  auto next = contexts.upper_bound(endpoint.last_swept);
  for (auto left = std::min(contexts.size(), contexts_in_a_sweep + 2 * added); left > 0; --left) {
    if (next == contexts.end()) next = contexts.begin();
    auto& [context, queues] = *next;
    endpoint.last_swept = context;
    const bool is_idle =
        queues.posted.empty() && queues.unexpected.empty() && !endpoint.is_blocked(context);
    if (is_idle) endpoint.context_index.remove(context, queues);
    next = is_idle ? contexts.erase(next) : std::next(next);
  }
  endpoint.contexts_swept = contexts.size();
}

}  // namespace

Receiver::Receiver(Environment& environment, Directory& directory, Links& links,
                   Endpoints& endpoints, Admission& admission, Searcher& searcher, Puller& puller,
                   Collector& collector)
    : environment_(environment),
      directory_(directory),
      links_(links),
      endpoints_(endpoints),
      admission_(admission),
      searcher_(searcher),
      puller_(puller),
      collector_(collector) {}

void Receiver::post(Endpoint& endpoint, const wire::ReceiveCommand& command) {
  const Context context = command.context;
  const PostedReceive receive{.pattern = {command.source, command.tag, command.ignore},
                              .buffer = command.buffer,
                              .request = command.request,
                              .mode = command.mode,
                              .waits = command.waits != 0,
                              .order = endpoint.next_order++};
  if (is_refused(endpoint, context, receive)) return;
  ContextQueues& queues = endpoint.queues(context);
  // A lost source's messages are set aside, so only those of a predecessor that left are found.
  const PoolIndex found = queues.unexpected.find(receive.pattern);
  if (found == no_index) {
    if (const auto obstacle = obstacle_to_waiting(endpoint, context, receive))
      return endpoints_.fail(endpoint, receive.request, obstacle->cause, obstacle->peer);
    begin_to_wait(endpoint, context, receive);
    return;
  }
  const Kept message{queues.unexpected[found], context};
  const Envelope& envelope = message.envelope;
  if (endpoint.is_blocked(context) &&
      queues.posted.find(envelope.source, envelope.tag) != no_index) {
    begin_to_wait(endpoint, context, receive);
    note_blocked(endpoint, context, {receive});
  } else if (receive.mode == wire::ReceiveMode::peek) {
    show(endpoint, receive, envelope);
  } else if (needs_copy(endpoint, receive, envelope)) {
    begin_trial(endpoint, receive, message, begin_to_wait(endpoint, context, receive));
  } else {
    hand_over(endpoint, receive, message);
    queues.unexpected.take(found);
  }
}

/// For a receive that has found no message: why it can't wait for one, if there is a reason.
std::optional<Receiver::Obstacle> Receiver::obstacle_to_waiting(Endpoint& endpoint, Context context,
                                                                const PostedReceive& receive) {
  const Pattern& pattern = receive.pattern;
  const Cause cause =
      pattern.any_source() ? Cause::none : endpoints_.obstacle(endpoint, pattern.source);
  if (cause != Cause::none) return Obstacle{cause, pattern.source};
  if (const auto sender = neglected_sender(endpoint, context, pattern))
    return Obstacle{Cause::peer_returned, *sender};
  watch_sources(endpoint, context, pattern);
  if (receive.waits) return std::nullopt;
  const bool at_cap = !endpoint.held.empty() && !admission_.has_room(endpoint);
  return Obstacle{at_cap ? Cause::envelope_limit : Cause::no_message, pattern.source};
}

PoolIndex Receiver::begin_to_wait(Endpoint& endpoint, Context context,
                                  const PostedReceive& receive) {
  const PoolIndex index = endpoint.queues(context).posted.push(receive);
  endpoint.requests[receive.request.value] = {RequestRecord::Place::posted, index, context};
  endpoint.list(context, receive);
  searcher_.look_for(endpoint, receive);
  return index;
}

void Receiver::post(Endpoint& endpoint, const wire::ReceiveClaimedCommand& command) {
  if (const auto tried = endpoint.claims_on_trial.find(command.claim);
      tried != endpoint.claims_on_trial.end()) {
    return tried->second.push_back(command);
  }
  Claimed& claimed = endpoint.claims.at(command.claim);
  const PostedReceive receive{.buffer = command.buffer, .request = command.request};
  const Kept message{claimed.message.envelope, claimed.message.context, command.claim};
  if (!is_possible(command.buffer)) {
    endpoints_.fail(endpoint, command.request, Cause::bad_buffer);
  } else if (claimed.voided != Cause::none) {
    endpoints_.complete(endpoint, failure_without_message(endpoint, receive, claimed));
  } else if (needs_copy(endpoint, receive, message.envelope)) {
    endpoint.claims_on_trial.try_emplace(command.claim);
    return begin_trial(endpoint, receive, message, no_index);
  } else {
    hand_over(endpoint, receive, message);
    note_receipt(endpoint, command.claim, command.request);
  }
  if (command.request == command.claim) end_claim(endpoint, command.claim);
}

wire::CompletionReport Receiver::failure_without_message(Endpoint& endpoint,
                                                         const PostedReceive& receive,
                                                         Claimed& claimed) {
  if (claimed.voided == Cause::message_withdrawn) {
    wire::CompletionReport report = describe(receive, claimed.message.envelope);
    report.cause = std::exchange(claimed.voided, Cause::bad_argument);
    return report;
  }
  const wire::PeerId source = claimed.message.envelope.source;
  // No loss was reported of a sender that had left, so no return would ever follow this one.
  if (claimed.voided == Cause::peer_unreachable && endpoint.quarantine(source) == nullptr &&
      admission_.sender_has_left(claimed.message.envelope)) {
    claimed.voided = Cause::peer_left;
  }
  return {.cause = claimed.voided, .request = receive.request, .peer = source};
}

/// Once a receive has had the message, another is the caller's mistake.
void Receiver::note_receipt(Endpoint& endpoint, wire::RequestId claim, wire::RequestId receive) {
  Claimed& claimed = endpoint.claims.at(claim);
  claimed.voided = Cause::bad_argument;
  if (endpoint.requests[receive.value].place == RequestRecord::Place::none) return;
  claimed.fetch = receive;
  endpoint.fetched_claims[receive] = claim;
}

void Receiver::end_claim(Endpoint& endpoint, wire::RequestId claim) {
  const Claimed claimed = endpoint.claims.extract(claim).mapped();
  if (claimed.fetch) endpoint.fetched_claims.erase(*claimed.fetch);
  const Envelope& envelope = claimed.message.envelope;
  if (claimed.voided == Cause::none) return admission_.drop(endpoint, envelope, Cause::cancelled);
  Quarantine* quarantine = endpoint.quarantine(envelope.source);
  if (quarantine == nullptr) return;
  // Claimed messages are the last to be set aside.
  std::vector<Kept>& set_aside = quarantine->set_aside;
  const auto found = std::ranges::find(set_aside.rbegin(), set_aside.rend(), claim, &Kept::claim);
  if (found == set_aside.rend()) return;
  admission_.drop(endpoint, found->envelope, Cause::cancelled);
  set_aside.erase(std::prev(found.base()));
}

void Receiver::present(Endpoint& endpoint, const Kept& message) {
  const Envelope& envelope = message.envelope;
  Quarantine* quarantine = endpoint.quarantine(envelope.source);
  if (quarantine != nullptr && !envelope.orphaned) {
    const auto index = static_cast<PoolIndex>(quarantine->set_aside.size());
    quarantine->set_aside.push_back(message);
    return collector_.note(endpoint, message, index);
  }
  if (message.claim) {
    endpoint.claims.at(*message.claim) = {.message = {envelope, message.context}};
    return collector_.note(endpoint, message, no_index);
  }
  searcher_.finish_cancels_before(endpoint, message.context, envelope);
  ContextQueues& queues = endpoint.queues(message.context);
  for (PoolIndex found = queues.posted.find(envelope.source, envelope.tag); found != no_index;
       found = queues.posted.find(envelope.source, envelope.tag)) {
    if (is_blocked(endpoint, message.context, queues.posted[found])) {
      note_blocked(endpoint, message.context, {.source = envelope.source, .tag = envelope.tag});
      break;
    }
    const bool is_peek = queues.posted[found].mode == wire::ReceiveMode::peek;
    if (offer(endpoint, found, message)) return;
    if (!is_peek) break;
  }
  const PoolIndex index = queues.unexpected.push(envelope, Stamp(environment_.now));
  endpoint.list(message.context, envelope.source);
  collector_.note(endpoint, message, index);
}

/// Gives a kept message to the receive that waits at that index. False if it must stay kept, as the
/// receive was a probe, or is now on trial.
bool Receiver::offer(Endpoint& endpoint, PoolIndex receive, const Kept& message) {
  PostedQueue& posted = endpoint.queues(message.context).posted;
  if (posted[receive].mode == wire::ReceiveMode::peek) {
    show(endpoint, posted.take(receive), message.envelope);
    return false;
  }
  if (needs_copy(endpoint, posted[receive], message.envelope)) {
    begin_trial(endpoint, posted[receive], message, receive);
    return false;
  }
  hand_over(endpoint, posted.take(receive), message);
  return true;
}

void Receiver::tick() {
  endpoints_.for_each([&](Endpoint& endpoint) {
    if (!endpoint.held.empty()) admission_.offer_room(endpoint);
    searcher_.tick(endpoint);
    endpoint.payloads.trim();
    if (endpoint.may_neglect_return) watch_returns(endpoint);
    endpoint.forget_dismissed();
    if (endpoint.contexts.size() > idle_contexts_kept) forget_idle_contexts(endpoint);
  });
}

wire::CompletionReport Receiver::describe(const PostedReceive& receive, const Envelope& envelope) {
  return {.matched = 1,
          .request = receive.request,
          .peer = envelope.source,
          .address = receive.buffer.address,
          .incarnation = envelope.orphaned ? envelope.sender_of_orphan()
                                           : directory_.find(envelope.source)->incarnation,
          .tag = envelope.tag,
          .length = envelope.length,
          .value = envelope.immediate};
}

void Receiver::show(Endpoint& endpoint, const PostedReceive& peek, const Envelope& envelope) {
  if (!peek.is_dropped) return endpoints_.complete(endpoint, describe(peek, envelope));
  const wire::Sighting sighting{endpoint.requests[peek.request.value].context, envelope.source,
                                envelope.tag};
  endpoints_.complete(endpoint, sighting.as_end_of(peek.request));
}

/// Whether the agent itself must write that message into the receive's buffer.
bool Receiver::needs_copy(Endpoint& endpoint, const PostedReceive& receive,
                          const Envelope& envelope) {
  return !envelope.at_sender && receive.mode == wire::ReceiveMode::take &&
         !endpoints_.passes_payload(
             endpoint, std::min<std::uint64_t>(envelope.length, receive.buffer.length));
}

/// Gives a kept message to a claim, or to a receive that needs no copy for it.
void Receiver::hand_over(Endpoint& endpoint, const PostedReceive& receive, const Kept& message) {
  const Envelope& envelope = message.envelope;
  if (receive.mode == wire::ReceiveMode::claim) {
    endpoint.claims.emplace(receive.request, Claimed{message});
    collector_.note(endpoint, {envelope, message.context, receive.request}, no_index);
    endpoints_.complete(endpoint, describe(receive, envelope));
    endpoint.requests[receive.request.value].place = RequestRecord::Place::claimed;
    return;
  }
  gathered_.clear();
  const ByteSpan gathered = gathered_.extend(
      envelope.at_sender ? 0 : std::min<std::uint64_t>(envelope.length, receive.buffer.length));
  endpoint.payloads.copy(envelope.payload, gathered);
  deliver_kept(endpoint, receive, envelope, gathered);
}

void Receiver::deliver_kept(Endpoint& endpoint, const PostedReceive& receive,
                            const Envelope& envelope, ByteView payload) {
  deliver(endpoint, receive, envelope, payload);
  admission_.release(endpoint, envelope);
}

void Receiver::deliver(Endpoint& endpoint, const PostedReceive& receive, const Envelope& envelope,
                       ByteView payload) {
  const std::uint64_t length = std::min(envelope.length, receive.buffer.length);
  wire::CompletionReport report = describe(receive, envelope);
  environment_.tracer.reached(wire::Milestone::matched, endpoint.id, report, envelope.proposal,
                              envelope.sequence);
  if (length < envelope.length) report.cause = Cause::truncated;
  if (!envelope.at_sender) {
    report.protocol = Protocol::eager;
    environment_.count_received(Protocol::eager, length, true);
    return endpoints_.complete(endpoint, report, payload.first(payload.empty() ? 0 : length));
  }
  // Only a sender that has left can have an envelope here, and no link to fetch the payload over.
  if (admission_.sender_has_left(envelope)) {
    report.cause = Cause::message_withdrawn;
    return endpoints_.complete(endpoint, report);
  }
  puller_.start({.purpose = Pull::Purpose::receive,
                 .proposal = envelope.proposal,
                 .endpoint = &endpoint,
                 .target = receive.buffer.part(0, length),
                 .report = report,
                 .sequence = envelope.sequence,
                 .left_behind = envelope.collectable && envelope.length <= wire::inline_limit},
                payload.first(payload.empty() ? 0 : length));
}

}  // namespace orrery::core
