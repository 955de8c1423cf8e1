// The receives that a loss, a leave or a broken group fails, and the members that wildcards watch.
#include "core/message/receiver.hpp"
#include "wire/blame.hpp"
#include "wire/contexts.hpp"

namespace orrery::core {
namespace {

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

wire::CompletionReport as_closed(const PostedReceive& receive, std::uint64_t value) {
  return {.cause = Cause::group_broken,
          .request = receive.request,
          .peer = receive.pattern.source,
          .value = value};
}

}  // namespace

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
  cancel_aborted_trials(endpoint);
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
  cancel_aborted_trials(endpoint);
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
  cancel_aborted_trials(endpoint);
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
  cancel_aborted_trials(endpoint);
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

}  // namespace orrery::core
