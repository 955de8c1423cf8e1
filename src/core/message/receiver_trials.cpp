// Kept messages that the agent itself writes into their receives' buffers.
//
// A buffer may have gone bad since its post, and must then take no message. So the message stays in
// its queue until the copy has ended, and the receive stays in its own, on trial. Whatever that
// receive accepts can match no other meanwhile, and neither can what depends on those matches.
// Each arrival or receive that is blocked like this is noted, and matched after the trial.
#include "core/message/receiver.hpp"

namespace orrery::core {
namespace {

/// Notes of receives that have ended are weeded out once there are this many more than receives.
constexpr std::size_t spare_notes = 1024;

/// For when the notes can't be trusted, or are too many.
void note_all_receives(Blockage& blockage, const PostedQueue& posted) {
  blockage.notes.clear();
  for (const PoolIndex index : posted.all()) blockage.notes.push_back({posted[index]});
}

/// The trial's message in its context's queue, or `no_index` if it has gone from there.
PoolIndex find_tried(Endpoint& endpoint, const Trial& trial) {
  ContextQueues& queues = endpoint.queues(trial.message.context);
  const Envelope& tried = trial.message.envelope;
  const PoolIndex receive = endpoint.requests[trial.receive.request.value].index;
  const PoolIndex found = queues.unexpected.find(queues.posted[receive].pattern);
  if (found == no_index) return no_index;
  const Envelope& kept = queues.unexpected[found];
  const bool is_it =
      kept.source == tried.source && (kept.orphaned || kept.sequence == tried.sequence);
  return is_it ? found : no_index;
}

}  // namespace

/// Whether a receive that waits must not be given a message that has just come.
bool Receiver::is_blocked(Endpoint& endpoint, Context context, const PostedReceive& receive) {
  return endpoint.is_blocked(context) &&
         (receive.is_on_trial ||
          endpoint.queues(context).unexpected.find(receive.pattern) != no_index);
}

void Receiver::note_blocked(Endpoint& endpoint, Context context, const Blockage::Note& note) {
  Blockage& blockage = endpoint.blockages.at(context);
  const ContextQueues& queues = endpoint.queues(context);
  if (blockage.notes.size() > 2 * (queues.posted.size() + queues.unexpected.size()) + spare_notes)
    blockage.needs_all_receives = true;
  if (!blockage.needs_all_receives) blockage.notes.push_back(note);
}

/// The receive stays posted, at `index`, unless the message is a claim's.
void Receiver::begin_trial(Endpoint& endpoint, const PostedReceive& receive, const Kept& message,
                           PoolIndex index) {
  const Envelope& envelope = message.envelope;
  endpoint.requests[receive.request.value].place = RequestRecord::Place::elsewhere;
  endpoint.requests[receive.request.value].index = index;
  endpoint.trials[receive.request] = {receive, message};
  if (!message.claim) {
    endpoint.queues(message.context).posted.note_trial(index);
    ++endpoint.blockages[message.context].trials;
  }
  const wire::Extent part =
      receive.buffer.part(0, std::min<std::uint64_t>(envelope.length, receive.buffer.length));
  const CopyOrder order{this, receive.request.value, envelope.source};
  if (SharedBytes bytes = endpoint.payloads.share(envelope.payload))
    return endpoints_.copies().write(endpoint, order, part, std::move(bytes));
  endpoint.payloads.copy(envelope.payload, endpoints_.copies().write(endpoint, order, part));
}

/// The receive fails with that report when its copy has ended, or has been cancelled.
void Receiver::abort_trial(Endpoint& endpoint, const wire::CompletionReport& report) {
  std::optional<wire::CompletionReport>& failure = endpoint.trials.at(report.request).failure;
  if (!failure) failure = report;
  has_aborted_trials_ = true;
}

/// Follows the aborts of one event, so that the copy queue is gone through once for all of them.
void Receiver::cancel_aborted_trials(Endpoint& endpoint) {
  if (!std::exchange(has_aborted_trials_, false)) return;
  const auto is_aborted = [&](PoolIndex token) {
    return endpoint.trials.at({token}).failure.has_value();
  };
  for (const PoolIndex token : endpoints_.copies().cancel(endpoint, *this, is_aborted))
    end_trial(endpoint, {token}, false);
}

void Receiver::abort_trials_of_lost_messages(Endpoint& endpoint) {
  for (const auto& [request, trial] : endpoint.trials) {
    if (trial.failure) continue;
    if (trial.message.claim) {
      Claimed& claimed = endpoint.claims.at(*trial.message.claim);
      if (claimed.voided != Cause::none)
        abort_trial(endpoint, failure_without_message(endpoint, trial.receive, claimed));
    } else if (find_tried(endpoint, trial) == no_index) {
      abort_trial(endpoint, failure_of_lost_trial(endpoint, trial));
    }
  }
  cancel_aborted_trials(endpoint);
}

/// The receive takes no other message, as that might not cover what a copy has left in its buffer.
wire::CompletionReport Receiver::failure_of_lost_trial(Endpoint& endpoint, const Trial& trial) {
  const wire::PeerId source = trial.message.envelope.source;
  const Cause cause = endpoints_.obstacle(endpoint, source);
  return {.cause = cause != Cause::none ? cause : Cause::message_withdrawn,
          .request = trial.receive.request,
          .peer = source};
}

void Receiver::copied(Endpoint& endpoint, PoolIndex token, const Copy& copy) {
  end_trial(endpoint, {token}, copy.outcome == Copy::Outcome::done);
}

void Receiver::end_trial(Endpoint& endpoint, wire::RequestId request, bool written) {
  Trial trial = endpoint.trials.extract(request).mapped();
  if (!trial.failure && !written) {
    trial.failure = {
        .cause = Cause::bad_buffer, .request = request, .peer = trial.message.envelope.source};
  }
  trial.message.claim ? conclude_claimed(endpoint, trial) : conclude(endpoint, trial);
}

void Receiver::conclude(Endpoint& endpoint, const Trial& trial) {
  const PoolIndex found = trial.failure ? no_index : find_tried(endpoint, trial);
  ContextQueues& queues = endpoint.queues(trial.message.context);
  const PostedReceive receive =
      queues.posted.take(endpoint.requests[trial.receive.request.value].index);
  Blockage& blockage = endpoint.blockages.at(trial.message.context);
  --blockage.trials;
  blockage.may_have_cleared = has_cleared_blockages_ = true;
  if (found != no_index) return deliver_kept(endpoint, receive, queues.unexpected.take(found));
  // Any other receive may now get what this one has kept from it.
  blockage.needs_all_receives = true;
  endpoints_.complete(endpoint,
                      trial.failure ? *trial.failure : failure_of_lost_trial(endpoint, trial));
}

void Receiver::conclude_claimed(Endpoint& endpoint, const Trial& trial) {
  const wire::RequestId claim = *trial.message.claim;
  const wire::RequestId request = trial.receive.request;
  Claimed& claimed = endpoint.claims.at(claim);
  if (trial.failure) {
    endpoints_.complete(endpoint, *trial.failure);
  } else if (claimed.voided != Cause::none) {
    endpoints_.complete(endpoint, failure_without_message(endpoint, trial.receive, claimed));
  } else {
    deliver_kept(endpoint, trial.receive, claimed.message.envelope);
    note_receipt(endpoint, claim, request);
  }
  const auto later = endpoint.claims_on_trial.extract(claim);
  if (request == claim) return end_claim(endpoint, claim);
  for (const wire::ReceiveClaimedCommand& command : later.mapped()) post(endpoint, command);
}

void Receiver::flush() {
  if (!std::exchange(has_cleared_blockages_, false)) return;
  endpoints_.for_each([&](Endpoint& endpoint) {
    for (auto next = endpoint.blockages.begin(); next != endpoint.blockages.end();) {
      auto& [context, blockage] = *next;
      if (std::exchange(blockage.may_have_cleared, false)) match_blocked(endpoint, context);
      const bool is_over = blockage.trials == 0 && !blockage.may_have_cleared;
      next = is_over ? endpoint.blockages.erase(next) : std::next(next);
    }
  });
}

/// Goes through the notes in order, up to the first that another trial blocks.
void Receiver::match_blocked(Endpoint& endpoint, Context context) {
  Blockage& blockage = endpoint.blockages.at(context);
  if (std::exchange(blockage.needs_all_receives, false))
    note_all_receives(blockage, endpoint.queues(context).posted);
  for (; !blockage.notes.empty(); blockage.notes.pop_front()) {
    const Blockage::Note note = blockage.notes.front();
    if (!match_noted(endpoint, context, note)) break;
  }
  for (const wire::MachineId machine : std::exchange(blockage.bypassed, {}))
    admission_.search_again(endpoint, machine);
}

/// False if it is still blocked.
bool Receiver::match_noted(Endpoint& endpoint, Context context, const Blockage::Note& note) {
  ContextQueues& queues = endpoint.queues(context);
  const auto find_receive = [&]() -> PoolIndex {
    if (!note.receive) return queues.posted.find(note.source, note.tag);
    const RequestRecord& record = endpoint.requests[note.receive->request.value];
    const bool waits = record.place == RequestRecord::Place::posted && record.context == context &&
                       queues.posted[record.index].order == note.receive->order;
    return waits ? record.index : no_index;
  };
  for (PoolIndex receive = find_receive(); receive != no_index; receive = find_receive()) {
    const PostedReceive& posted = queues.posted[receive];
    if (posted.is_on_trial) return false;
    if (queues.unexpected.find(posted.pattern) == no_index) {
      if (const auto obstacle = obstacle_to_waiting(endpoint, context, posted)) {
        const wire::RequestId request = queues.posted.take(receive).request;
        endpoints_.fail(endpoint, request, obstacle->cause, obstacle->peer);
      }
      return true;
    }
    if (!match_oldest_pair(endpoint, context, receive)) return false;
  }
  return true;
}

/// A receive and a message match only if each is the oldest that the other could have. This walks
/// from a receive that accepts some message to such a pair. False if it comes to a trial instead.
bool Receiver::match_oldest_pair(Endpoint& endpoint, Context context, PoolIndex receive) {
  ContextQueues& queues = endpoint.queues(context);
  while (!queues.posted[receive].is_on_trial) {
    const PoolIndex found = queues.unexpected.find(queues.posted[receive].pattern);
    const Kept message{queues.unexpected[found], context};
    const PoolIndex oldest = queues.posted.find(message.envelope.source, message.envelope.tag);
    if (std::exchange(receive, oldest) != oldest) continue;
    if (offer(endpoint, receive, message)) queues.unexpected.take(found);
    return true;
  }
  return false;
}

}  // namespace orrery::core
