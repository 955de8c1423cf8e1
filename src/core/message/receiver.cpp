#include "core/message/receiver.hpp"

#include "core/endpoint/lasting_loss.hpp"
#include "core/message/selector.hpp"
#include "wire/blame.hpp"
#include "wire/contexts.hpp"
#include "wire/sighting.hpp"

namespace orrery::core {
namespace {

/// An endpoint with more contexts than this has its unused ones forgotten.
constexpr std::size_t idle_contexts_kept = 64;
constexpr std::size_t contexts_in_a_sweep = 1024;
/// Members of one context.
constexpr std::size_t member_limit = std::size_t{1} << 22;

/// A leaver's successor comes without a loss, and the loss of a peer that is in no group fails no
/// operation. So nothing has made the application look at its events. One that does so anyway gets
/// this long, and then sees no wildcard fail.
constexpr std::uint32_t ticks_to_acknowledge = 3s / tick_interval;
constexpr std::uint32_t ticks_between_searches = 5;

bool may_be_neglected(const Quarantine& quarantine, bool is_rank) {
  if (quarantine.lost_serial == 0) return quarantine.follows_failure;
  return !is_rank && quarantine.returned_serial != 0 && !quarantine.acknowledged;
}

bool is_neglected(const Quarantine& quarantine) {
  return (quarantine.lost_serial == 0 || !quarantine.acknowledged) &&
         quarantine.ticks_unacknowledged >= ticks_to_acknowledge;
}

/// Only the library knows which groups a loss has broken, and it may not say so until it
/// acknowledges the return. So such a part of a collective is not confirmed before it is received.
bool may_be_of_broken_group(Endpoint& endpoint, Context context, wire::PeerId source) {
  return context.value >= wire::private_contexts && endpoint.quarantine(source) != nullptr;
}

wire::CompletionReport as_closed(const PostedReceive& receive, std::uint64_t value) {
  return {.cause = Cause::group_broken,
          .request = receive.request,
          .peer = receive.pattern.source,
          .value = value};
}

/// The end of a send that no receive may get, if this is one.
std::optional<wire::FinishFrame> refusal_of(const tl::expected<Endpoint*, Cause>& target,
                                            const Member& source, const wire::EnvelopeFrame& frame,
                                            const Envelope& envelope) {
  const wire::SequenceNumber sequence = envelope.sequence;
  if (source.stream_is_behind || source.evicted)
    return {{.cause = Cause::peer_died, .sequence = sequence}};
  if (!target) return {{.cause = target.error(), .sequence = sequence}};
  if (!(*target)->receiving) return {{.cause = Cause::peer_left, .sequence = sequence}};
  if (keeps_lost(**target, envelope.source))
    return {{.cause = Cause::peer_unreachable, .sequence = sequence}};
  const auto closed = (*target)->breakage(frame.context, {frame.tag.value >> wire::round_bits});
  if (!closed) return std::nullopt;
  return {{.cause = Cause::group_broken, .sequence = sequence, .value = *closed}};
}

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

/// Fails a receive that may not even look at what has arrived.
bool Receiver::is_refused(Endpoint& endpoint, Context context, const PostedReceive& receive) {
  if (!endpoint.receiving) {
    endpoints_.fail(endpoint, receive.request, Cause::closed);
    return true;
  }
  if (const auto closed = endpoint.closed.find(context)) {
    endpoints_.complete(endpoint, as_closed(receive, *closed));
    return true;
  }
  if (!receive.pattern.any_source()) return false;
  const auto loss = loss_of_member(endpoint, context, receive.order);
  if (loss) endpoints_.fail(endpoint, receive.request, loss->cause, loss->peer);
  return loss.has_value();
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

bool Receiver::receive(Machine& machine, const wire::EnvelopeFrame& frame, ByteView payload) {
  Envelope envelope{.tag = frame.tag,
                    .immediate = frame.immediate,
                    .length = frame.length,
                    .proposal = frame.proposal,
                    .at_sender = frame.proposal != Protocol::eager,
                    .collectable = frame.collectable != 0 && frame.length > 0 &&
                                   frame.length <= wire::payload_limit,
                    .sequence = {machine.link.received},
                    .source = {machine.id, frame.source}};
  if (envelope.length != frame.length || envelope.proposal != frame.proposal) return false;
  const Member* source = directory_.find(envelope.source);
  if (source == nullptr) return false;
  const auto target = endpoints_.addressed(frame.target, frame.life);
  if (const auto refusal = refusal_of(target, *source, frame, envelope)) {
    links_.reply(machine, *refusal);
    if (refusal->cause == Cause::group_broken) note_sender(**target, envelope.source);
    // A frame that its sender has made void may have answered a search of the present life.
    if (endpoints_.in(frame.target) != nullptr)
      searcher_.note_bypass(*endpoints_.seats()[frame.target.value].endpoint, frame.context,
                            envelope);
    return true;
  }
  Endpoint& endpoint = **target;
  note_sender(endpoint, envelope.source);
  if (frame.repeats == 0) searcher_.finish_cancels_before(endpoint, frame.context, envelope);
  if (endpoint.quarantine(envelope.source) != nullptr)
    searcher_.note_bypass(endpoint, frame.context, envelope);
  if (Admission::is_out_of_order(endpoint, machine, frame)) {
    match_without_keeping(endpoint, machine, {envelope, frame.context}, payload,
                          frame.overtakes != 0);
    return true;
  }

  const bool synchronous = frame.synchronous != 0;
  const Meeting meeting =
      meet_receive(endpoint, machine, {envelope, frame.context}, payload, synchronous);
  if (meeting == Meeting::taken) return true;
  if (admission_.has_room(endpoint)) {
    const bool in_doubt = may_be_of_broken_group(endpoint, frame.context, envelope.source);
    if (in_doubt) envelope.collectable = false;
    if (meeting == Meeting::none)
      machine.link.unawaited |= !envelope.at_sender || envelope.collectable;
    admission_.keep(endpoint, machine, envelope, synchronous || in_doubt, payload);
    present(endpoint, {envelope, frame.context});
  } else {
    match_without_keeping(endpoint, machine, {envelope, frame.context}, payload, false);
  }
  return true;
}

/// For a message that has just arrived. One that is `awaited` must be kept all the same: for a
/// trial, or because a trial blocks its receive.
Receiver::Meeting Receiver::meet_receive(Endpoint& endpoint, Machine& machine, const Kept& message,
                                         ByteView payload, bool synchronous) {
  const Envelope& envelope = message.envelope;
  if (endpoint.quarantine(envelope.source) != nullptr) return Meeting::none;
  PostedQueue& posted = endpoint.queues(message.context).posted;
  while (true) {
    const PoolIndex found = posted.find(envelope.source, envelope.tag);
    if (found == no_index || posted[found].mode == wire::ReceiveMode::claim) return Meeting::none;
    if (is_blocked(endpoint, message.context, posted[found])) return Meeting::awaited;
    if (posted[found].mode == wire::ReceiveMode::peek) {
      show(endpoint, posted.take(found), envelope);
    } else if (!needs_copy(endpoint, posted[found], envelope)) {
      deliver(endpoint, posted.take(found), envelope, payload);
      return Meeting::taken;
    } else if (!synchronous && endpoint.payloads.fits(payload.size()) &&
               admission_.has_room(endpoint)) {
      return Meeting::awaited;
    } else {
      deliver_arrival(endpoint, machine, posted.take(found), envelope, payload);
      return Meeting::taken;
    }
  }
}

bool Receiver::deliver_if_awaited(Endpoint& endpoint, Context context, const Envelope& envelope,
                                  ByteView payload) {
  // No receive waits in a context that is closed, nor at an endpoint that has stopped receiving.
  if (!endpoint.held.empty() || endpoint.quarantine(envelope.source) != nullptr) return false;
  if (!endpoint.searches.cancels.empty() || endpoint.is_blocked(context)) return false;
  PostedQueue& posted = endpoint.queues(context).posted;
  const PoolIndex found = posted.find(envelope.source, envelope.tag);
  if (found == no_index || posted[found].mode != wire::ReceiveMode::take ||
      needs_copy(endpoint, posted[found], envelope)) {
    return false;
  }
  note_sender(endpoint, envelope.source);
  deliver(endpoint, posted.take(found), envelope, payload);
  return true;
}

void Receiver::note_sender(Endpoint& endpoint, wire::PeerId source) const {
  if (!directory_.is_rank(source)) endpoint.heard_from.insert(source);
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

void Receiver::fail_posted(Endpoint& endpoint, PostedQueue& posted, PoolIndex index,
                           const wire::CompletionReport& report) {
  if (posted[index].is_on_trial) return abort_trial(endpoint, report);
  posted.take(index);
  endpoints_.complete(endpoint, report);
}

/// What is an obstacle to any receive of one source must be one to its oldest or its newest.
template <typename ObstacleTo>
void Receiver::fail_receives(Endpoint& endpoint, Context context, ObstacleTo obstacle_to) {
  ContextQueues& queues = endpoint.queues(context);
  const std::vector<PoolIndex> affected = queues.posted.all_of_sources([&](const auto& receive) {
    return std::optional<Obstacle>(obstacle_to(receive)).has_value();
  });
  for (const PoolIndex index : affected) {
    const PostedReceive receive = queues.posted[index];
    const std::optional<Obstacle> obstacle = obstacle_to(receive);
    if (!obstacle) continue;
    // A leaver's message is still receivable, and only a trial keeps this receive from it.
    if (endpoint.is_blocked(context) && endpoint.receiving && !receive.pattern.any_source() &&
        queues.unexpected.find(receive.pattern) != no_index) {
      note_blocked(endpoint, context, {receive});
      continue;
    }
    fail_posted(endpoint, queues.posted, index,
                {.cause = obstacle->cause, .request = receive.request, .peer = obstacle->peer});
  }
  if (queues.is_listed && !affected.empty())
    endpoint.context_index.tidy(endpoint.index_entry(context));
}

std::vector<Context> Receiver::contexts_awaiting(const Endpoint& endpoint,
                                                 std::span<const wire::PeerId> peers) const {
  std::vector<wire::PeerId> names(peers.begin(), peers.end());
  if (std::ranges::any_of(peers, [&](wire::PeerId peer) { return directory_.is_rank(peer); }))
    names.push_back(wire::any_peer);
  return endpoint.context_index.concerning(names);
}

void Receiver::fail_receives_after_loss(Endpoint& endpoint, std::span<const wire::PeerId> peers) {
  for (const Context context : contexts_awaiting(endpoint, peers))
    fail_hopeless_receives(endpoint, context);
  abort_trials_of_lost_messages(endpoint);
}

void Receiver::fail_receives_after_leave(Endpoint& endpoint, wire::PeerId leaver) {
  for (const Context context : endpoint.context_index.concerning({&leaver, 1}))
    fail_hopeless_receives(endpoint, context);
}

void Receiver::fail_hopeless_receives(Endpoint& endpoint, Context context) {
  fail_receives(endpoint, context, [&](const PostedReceive& receive) {
    const Pattern& pattern = receive.pattern;
    if (pattern.any_source()) return loss_of_member(endpoint, context, receive.order);
    const Cause cause = endpoints_.obstacle(endpoint, pattern.source);
    return cause != Cause::none ? std::optional{Obstacle{cause, pattern.source}} : std::nullopt;
  });
}

void Receiver::close_contexts(Endpoint& endpoint, const wire::ClosedContexts::Run& run) {
  if (run.first == run.last && endpoint.closed.find(run.first)) return;
  endpoint.closed.close(run);
  for (auto& [context, queues] : std::ranges::subrange(endpoint.contexts.lower_bound(run.first),
                                                       endpoint.contexts.upper_bound(run.last))) {
    for (const PoolIndex index : queues.posted.all())
      fail_posted(endpoint, queues.posted, index, as_closed(queues.posted[index], run.value));
    for (const Envelope& envelope : queues.unexpected.take_if([](const Envelope&) { return true; }))
      admission_.drop(endpoint, envelope, Cause::group_broken, run.value);
  }
  for (auto& [peer, quarantine] : endpoint.quarantined) {
    std::erase_if(quarantine.set_aside, [&](const Kept& message) {
      const bool closed = run.first <= message.context && message.context <= run.last;
      if (closed) admission_.drop(endpoint, message.envelope, Cause::group_broken, run.value);
      return closed;
    });
  }
  admission_.invite_envelopes(endpoint);
}

void Receiver::break_collectives_of(Endpoint& endpoint, wire::PeerId leaver) {
  std::set<Context> broken;
  endpoint.for_contexts_concerning({&leaver, 1}, [&](Context context, ContextQueues& queues) {
    if (context.value < wire::private_contexts) return;
    queues.unexpected.for_each_from(leaver, [&](const Envelope&) { broken.insert(context); });
  });
  if (const Quarantine* quarantine = endpoint.quarantine(leaver)) {
    for (const Kept& message : quarantine->set_aside) {
      if (message.context.value >= wire::private_contexts) broken.insert(message.context);
    }
  }
  break_collectives(endpoint, broken, leaver);
}

void Receiver::break_interrupted_collectives(Endpoint& endpoint, wire::PeerId peer,
                                             const Quarantine& quarantine) {
  std::set<Context> broken;
  for (const Kept& message : quarantine.set_aside) {
    const Envelope& envelope = message.envelope;
    const bool is_old = !envelope.orphaned && envelope.sequence <= quarantine.returned_at;
    if (is_old && message.context.value >= wire::private_contexts) broken.insert(message.context);
  }
  break_collectives(endpoint, broken, quarantine.own_absence ? endpoint.id : peer);
}

void Receiver::break_collectives(Endpoint& endpoint, const std::set<Context>& broken,
                                 wire::PeerId culprit) {
  const auto digest_of = [&](wire::PeerId peer) {
    const wire::AgentId& agent_id = directory_[peer.machine].agent_id;
    return wire::digest_of(agent_id.job, {agent_id.machine, peer.slot});
  };
  const std::uint64_t value = wire::Blame{digest_of(culprit), digest_of(endpoint.id)}.packed();
  for (const Context context : broken) close_contexts(endpoint, {context, context, value});
}

bool Receiver::enroll(Endpoint& endpoint, Context context, wire::PeerId peer) {
  const bool all_ranks = peer == wire::any_peer;
  if (!all_ranks && directory_.find(peer) == nullptr) return false;
  ContextMembers& members = endpoint.members[context];
  if (members.size() >= member_limit) return false;
  members.enroll(peer);
  if (const auto found = endpoint.contexts.find(context);
      found != endpoint.contexts.end() && found->second.lists_members) {
    endpoint.list(context, peer);
  }
  endpoint.unenrolled.erase(peer.machine);
  if (members.watched && !all_ranks && !directory_.is_rank(peer))
    links_.want(directory_[peer.machine]);
  // A new agent learns of a leaver whose slot has been used again only when it is named.
  if (!all_ranks && directory_[peer.machine].alias &&
      endpoints_.obstacle(endpoint, peer) == Cause::agent_lost &&
      directory_.find(peer)->state == wire::MemberState::left) {
    endpoint.bygone_leavers.insert(peer);
  }
  const bool brings_loss =
      all_ranks ? endpoint.unacknowledged_losses > 0
                : endpoint.quarantine(peer) != nullptr || endpoint.bygone_leavers.contains(peer);
  if (brings_loss && endpoint.awaits_message_in(context)) fail_hopeless_receives(endpoint, context);
  return true;
}

void Receiver::close(Endpoint& endpoint, Cause cause) {
  searcher_.finish_all_cancels(endpoint);
  endpoint.receiving = false;
  for (const auto& entry : endpoint.contexts) {
    fail_receives(endpoint, entry.first, [&](const PostedReceive& receive) {
      return Obstacle{cause, receive.pattern.source};
    });
  }
  for (auto& [context, queues] : endpoint.contexts) {
    for (const Envelope& envelope :
         queues.unexpected.take_if([](const Envelope&) { return true; })) {
      admission_.drop(endpoint, envelope, cause);
    }
  }
  for (auto& [request, claimed] : endpoint.claims) {
    if (claimed.voided != Cause::none) continue;
    admission_.drop(endpoint, claimed.message.envelope, cause);
    claimed.voided = cause;
  }
  for (auto& [peer, quarantine] : endpoint.quarantined) {
    for (const Kept& message : std::exchange(quarantine.set_aside, {})) {
      admission_.drop(endpoint, message.envelope, cause);
    }
  }
  abort_trials_of_lost_messages(endpoint);
  // Those that were held come again, to be refused.
  admission_.invite_envelopes(endpoint);
}

void Receiver::tick() {
  endpoints_.for_each([&](Endpoint& endpoint) {
    if (!endpoint.held.empty()) admission_.offer_room(endpoint);
    searcher_.tick(endpoint);
    if (endpoint.may_neglect_return) watch_returns(endpoint);
    endpoint.forget_dismissed();
    if (endpoint.contexts.size() > idle_contexts_kept) forget_idle_contexts(endpoint);
  });
}

/// The loss, if any, that keeps a wildcard receive from even looking at what has arrived.
std::optional<Receiver::Obstacle> Receiver::loss_of_member(const Endpoint& endpoint,
                                                           Context context, std::uint64_t order) {
  if (endpoint.unacknowledged_losses == 0) return std::nullopt;
  for (const auto& [peer, quarantine] : endpoint.quarantined) {
    if (!quarantine.acknowledged && is_member(endpoint, context, order, peer))
      return Obstacle{quarantine.cause, peer};
  }
  for (const wire::PeerId leaver : endpoint.bygone_leavers) {
    if (is_member(endpoint, context, order, leaver)) return Obstacle{Cause::agent_lost, leaver};
  }
  return std::nullopt;
}

bool Receiver::is_member(const Endpoint& endpoint, Context context, std::uint64_t order,
                         wire::PeerId peer) const {
  const auto found = endpoint.members.find(context);
  const bool is_rank = directory_.is_rank(peer);
  return found != endpoint.members.end() ? found->second.has(peer, is_rank, order) : is_rank;
}

/// A peer whose return is neglected, and that has a message for this wildcard, or may have one at
/// its own machine.
std::optional<wire::PeerId> Receiver::neglected_sender(Endpoint& endpoint, Context context,
                                                       const Pattern& pattern) {
  if (!endpoint.may_neglect_return || !pattern.any_source()) return std::nullopt;
  const auto accepted = [&](const Kept& message) {
    return message.context == context &&
           pattern.accepts(message.envelope.source, message.envelope.tag);
  };
  for (const auto& [peer, quarantine] : endpoint.quarantined) {
    if (!is_neglected(quarantine)) continue;
    const bool held = endpoint.held.contains(peer.machine) &&
                      is_member(endpoint, context, endpoint.next_order, peer);
    if (held || std::ranges::any_of(quarantine.set_aside, accepted)) return peer;
  }
  return std::nullopt;
}

void Receiver::watch_returns(Endpoint& endpoint) {
  endpoint.may_neglect_return = false;
  for (auto& [peer, quarantine] : endpoint.quarantined) {
    if (!may_be_neglected(quarantine, directory_.is_rank(peer))) continue;
    endpoint.may_neglect_return = true;
    // A rank that has yet to attach has not been told.
    if (endpoint.session) ++quarantine.ticks_unacknowledged;
    if (is_neglected(quarantine) && quarantine.ticks_unacknowledged % ticks_between_searches == 0) {
      fail_wildcards_for(endpoint, peer, quarantine);
    }
  }
}

/// Fails the receives that `neglected_sender` would. None that names the peer is waiting.
void Receiver::fail_wildcards_for(Endpoint& endpoint, wire::PeerId peer,
                                  const Quarantine& quarantine) {
  for (const Kept& message : quarantine.set_aside) {
    const Envelope& envelope = message.envelope;
    PostedQueue& posted = endpoint.queues(message.context).posted;
    for (PoolIndex found = posted.find(peer, envelope.tag);
         found != no_index && !posted[found].is_on_trial; found = posted.find(peer, envelope.tag)) {
      endpoints_.fail(endpoint, posted.take(found).request, Cause::peer_returned, peer);
    }
  }
  if (!endpoint.held.contains(peer.machine)) return;
  for (const Context context : contexts_awaiting(endpoint, {&peer, 1})) {
    fail_receives(endpoint, context, [&](const PostedReceive& receive) {
      const bool affected =
          receive.pattern.any_source() && is_member(endpoint, context, receive.order, peer);
      return affected ? std::optional{Obstacle{Cause::peer_returned, peer}} : std::nullopt;
    });
  }
}

void Receiver::watch_sources(Endpoint& endpoint, Context context, const Pattern& pattern) {
  if (pattern.any_source()) return watch_members(endpoint, context);
  links_.want(directory_[pattern.source.machine]);
}

/// News of the job's ranks reaches every machine. Of any other endpoint, only a link tells.
void Receiver::watch_members(Endpoint& endpoint, Context context) {
  const auto found = endpoint.members.find(context);
  if (found == endpoint.members.end() || std::exchange(found->second.watched, true)) return;
  std::set<wire::MachineId> machines;
  found->second.for_each_named([&](wire::PeerId peer) {
    if (!directory_.is_rank(peer)) machines.insert(peer.machine);
  });
  for (const wire::MachineId machine : machines) links_.want(directory_[machine]);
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

/// For a message that can't be kept for a trial. If it needs a copy, its send must not succeed
/// before that has, so it ends like one whose payload was fetched.
void Receiver::deliver_arrival(Endpoint& endpoint, Machine& machine, const PostedReceive& receive,
                               Envelope envelope, ByteView payload) {
  if (needs_copy(endpoint, receive, envelope)) admission_.defer(machine, envelope);
  deliver(endpoint, receive, envelope, payload);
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
  endpoint.requests[receive.request.value].place = RequestRecord::Place::elsewhere;
  puller_.start({.purpose = Pull::Purpose::receive,
                 .proposal = envelope.proposal,
                 .endpoint = &endpoint,
                 .target = receive.buffer.part(0, length),
                 .report = report,
                 .sequence = envelope.sequence,
                 .left_behind = envelope.collectable && envelope.length <= wire::inline_limit},
                payload.first(payload.empty() ? 0 : length));
}

/// At the cap on envelopes, a message that no receive or claim takes goes back to its sender, even
/// if a probe has seen it.
void Receiver::match_without_keeping(Endpoint& endpoint, Machine& machine, Kept message,
                                     ByteView payload, bool overtakes) {
  Envelope& envelope = message.envelope;
  PostedQueue& posted = endpoint.queues(message.context).posted;
  while (endpoint.quarantine(envelope.source) == nullptr) {
    const PoolIndex found = posted.find(envelope.source, envelope.tag);
    if (found == no_index) break;
    if (is_blocked(endpoint, message.context, posted[found])) {
      admission_.send_back(endpoint, machine, overtakes);
      endpoint.blockages.at(message.context).bypassed.insert(machine.id);
      return admission_.suspend_search(endpoint, machine.id);
    }
    if (!Admission::may_take(endpoint, machine, posted[found], overtakes)) break;
    const PostedReceive receive = posted.take(found);
    switch (receive.mode) {
      case wire::ReceiveMode::take:
        return deliver_arrival(endpoint, machine, receive, envelope, payload);
      case wire::ReceiveMode::peek: show(endpoint, receive, envelope); break;
      case wire::ReceiveMode::claim:
        // The payload stays with the sender, like that of all messages past the cap.
        envelope.collectable = false;
        machine.link.unawaited |= !envelope.at_sender;
        admission_.keep(endpoint, machine, envelope, true, payload);
        hand_over(endpoint, receive, message);
        return;
    }
  }
  admission_.send_back(endpoint, machine, overtakes);
}

}  // namespace orrery::core
