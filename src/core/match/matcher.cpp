#include "core/match/matcher.hpp"

#include <algorithm>

namespace orrery::core {
namespace {

constexpr std::size_t idle_contexts_kept = 64;

bool every(const Envelope&) {
  return true;
}

}  // namespace

Matcher::Matcher(RankHost& host, Senders& senders, Inventory& inventory, const Tracer& tracer,
                 wire::PeerId self)
    : host_(host),
      senders_(senders),
      inventory_(inventory),
      tracer_(tracer),
      self_(self),
      context_limit_(idle_contexts_kept) {}

void Matcher::post(const Receive& receive) {
  const PostedReceive posted{{receive.source, receive.tag, receive.ignore},
                             {receive.buffer.address, receive.buffer.length},
                             receive.request,
                             receive.mode,
                             next_order_++};
  const Pattern& pattern = posted.pattern;
  tracer_.posted_receive(self_, posted, receive.context);
  if (const auto closure = closure_of(receive.context, receive.source))
    return fail(receive.request, *closure);
  ContextQueues& context = queues(receive.context);
  if (const auto loss = pattern.any_source() ? loss_of_member(context) : std::nullopt)
    return fail(receive.request, *loss);

  // A lost source's messages are set aside, so only those of a predecessor that left are found.
  const PoolIndex found = context.unexpected.find(pattern);
  if (found == no_index) return wait(context, receive, posted);
  if (receive.mode == ReceiveMode::peek)
    return complete(describe(posted, context.unexpected[found]));
  hand_over(posted, {context.unexpected.take(found), receive.context});
}

void Matcher::receive_claimed(wire::RequestId request, wire::Extent buffer) {
  const auto [message, voided] = spare_claims_.emplace_back(claims_.extract(request)).mapped();
  const PostedReceive receive{.pattern = {wire::any_peer}, .buffer = buffer, .request = request};
  tracer_.posted_receive(self_, receive, {});
  if (voided == Cause::none) return hand_over(receive, message);
  if (voided != Cause::message_withdrawn) return fail(request, {voided, message.envelope.source});
  wire::CompletionReport report = describe(receive, message.envelope);
  report.cause = voided;
  complete(report);
}

bool Matcher::cancel(wire::RequestId request) {
  if (request.value >= places_.size() || places_[request.value].index == no_index) return false;
  const Place place = places_[request.value];
  fail(request, {Cause::cancelled, take(queues(place.context).posted, place.index).pattern.source});
  return true;
}

void Matcher::enroll(wire::PeerId peer, Context context) {
  ContextQueues& enrolled = queues(context);
  enrolled.members.insert(peer.packed());
  if (enrolled.members_watched && !host_.is_rank(peer)) watch(peer.machine);
  if (sources_.loss_of(peer) != nullptr) fail_hopeless_receives();
}

void Matcher::close() {
  closed_ = true;
  for (auto& [context, ended] : contexts_) end_context(context, ended, Cause::closed, 0);
  for (auto& [request, claimed] : claims_) {
    if (claimed.voided != Cause::none) continue;
    drop(claimed.message, Cause::closed);
    claimed.voided = Cause::closed;
  }
  for (auto& [peer, loss] : sources_.losses()) {
    for (const auto& entry : std::exchange(loss.set_aside, {})) drop(entry.message, Cause::closed);
  }
  // Those that were held come again, to be refused.
  holds_.invite_all();
}

void Matcher::close_context(Context context, std::uint64_t value) {
  if (!closed_contexts_.close(context, value)) return;
  end_context(context, queues(context), Cause::group_broken, value);
  for (auto& [peer, loss] : sources_.losses()) {
    std::erase_if(loss.set_aside, [&](const SourceLoss::SetAside& entry) {
      if (entry.message.context == context) drop(entry.message, Cause::group_broken, value);
      return entry.message.context == context;
    });
  }
  holds_.invite_all();
}

void Matcher::arrive(Message& message, const std::optional<ByteView>& payload) {
  Envelope& envelope = message.envelope;
  if (const auto closure = closure_of(message.context, envelope.source)) [[unlikely]] {
    inventory_.return_credit(envelope);
    return refuse(message, closure->cause, closure->value);
  }
  PostedQueue& posted = queues(message.context).posted;
  const bool lost = sources_.loss_of(envelope.source) != nullptr;
  const PoolIndex found = lost ? no_index : posted.find(envelope.source, envelope.tag);
  if (found != no_index && posted[found].mode == ReceiveMode::take) {
    inventory_.return_credit(envelope);
    return deliver(take(posted, found), message, payload);
  }

  inventory_.keep(envelope, payload.value_or(ByteView{}));
  tracer_.reached(wire::Milestone::arrived, self_, {.peer = envelope.source}, envelope.proposal,
                  envelope.ticket);
  if (envelope.at_sender && envelope.length >= wire::PrefetchCommand::least_length &&
      envelope.source.machine != self_.machine) {
    host_.submit(bytes_of(
        wire::PrefetchCommand{.send = {envelope.source, message.context,
                                       sources_[envelope.source].incarnation, envelope.ticket},
                              .length = envelope.length}));
  }
  if (found == no_index && !lost)
    return queues(message.context).unexpected.push(envelope, Stamp(host_.coarse_now()));
  present(message);
}

void Matcher::arrive_provisionally(Message message, const std::optional<ByteView>& payload) {
  const wire::PeerId source = message.envelope.source;
  if (const auto closure = closure_of(message.context, source)) {
    holds_.take();
    return refuse(message, closure->cause, closure->value);
  }
  if (offer_without_keeping(message, payload)) return;
  if (!holds_.contains(source.machine))
    holds_.begin(source.machine, next_order_, wants_from(source.machine));
  holds_.send_back(source, sources_.loss_of(source) != nullptr, inventory_.envelopes());
}

void Matcher::present(const Message& message) {
  const Envelope& envelope = message.envelope;
  if (SourceLoss* loss = sources_.loss_of(envelope.source); loss != nullptr && !envelope.orphaned)
    return loss->set_aside.push_back(
        {message, loss->returned_serial != 0 || loss->before_attaching});
  ContextQueues& context = queues(message.context);
  while (true) {
    const PoolIndex found = context.posted.find(envelope.source, envelope.tag);
    if (found == no_index) return context.unexpected.push(envelope, Stamp(host_.coarse_now()));
    const PostedReceive receive = take(context.posted, found);
    if (receive.mode != ReceiveMode::peek) return hand_over(receive, message);
    complete(describe(receive, envelope));
  }
}

void Matcher::drop(const Message& message, Cause cause, std::uint64_t value) {
  release(message.envelope);
  refuse(message, cause, value);
}

void Matcher::fail_hopeless_receives() {
  for (auto& [context, waiting] : contexts_) {
    if (waiting.posted.empty()) continue;
    const std::optional<Obstacle> member_loss = loss_of_member(waiting);
    for (const PoolIndex index : waiting.posted.all()) {
      const wire::PeerId source = waiting.posted[index].pattern.source;
      const Obstacle obstacle = source == wire::any_peer
                                    ? member_loss.value_or(Obstacle{})
                                    : Obstacle{sources_.obstacle(source), source};
      if (obstacle.cause != Cause::none) fail(take(waiting.posted, index).request, obstacle);
    }
  }
}

ContextQueues& Matcher::look_up(Context context) {
  if (contexts_.size() >= context_limit_ && !contexts_.contains(context)) {
    std::erase_if(contexts_, [](const auto& entry) {
      const ContextQueues& idle = entry.second;
      return idle.posted.empty() && idle.unexpected.empty() && idle.members.empty();
    });
    context_limit_ = 2 * contexts_.size() + idle_contexts_kept;
  }
  recent_context_ = context;
  recent_queues_ = &contexts_[context];
  return *recent_queues_;
}

std::optional<Matcher::Obstacle> Matcher::closure_of(Context context, wire::PeerId peer) const {
  if (closed_) return Obstacle{Cause::closed, wire::any_peer};
  const auto value = closed_contexts_.find(context);
  return value ? std::optional{Obstacle{Cause::group_broken, peer, *value}} : std::nullopt;
}

/// The loss, if any, that keeps a wildcard receive from even looking at what has arrived.
std::optional<Matcher::Obstacle> Matcher::loss_of_member(const ContextQueues& queues) {
  if (!sources_.has_unacknowledged_losses()) return std::nullopt;
  for (const auto& [peer, loss] : sources_.losses()) {
    if (loss.acknowledged) continue;
    if (queues.members.empty() ? host_.is_rank(peer) : queues.members.contains(peer.packed()))
      return Obstacle{loss.cause, peer};
  }
  return std::nullopt;
}

/// For a receive that has found no message.
void Matcher::wait(ContextQueues& queues, const Receive& receive, const PostedReceive& posted) {
  const Cause cause = posted.pattern.any_source() ? Cause::none : sources_.obstacle(receive.source);
  if (cause != Cause::none) return fail(receive.request, {cause, receive.source});
  watch_sources(queues, posted.pattern);
  if (!receive.waits) {
    const bool at_cap = holds_.at_cap(inventory_.envelopes());
    return fail(receive.request,
                {at_cap ? Cause::envelope_limit : Cause::no_message, receive.source});
  }
  if (receive.request.value >= places_.size()) places_.resize(receive.request.value + 1);
  places_[receive.request.value] = {queues.posted.push(posted), receive.context,
                                    Stamp(host_.coarse_now())};
  if (!holds_.empty()) holds_.look_for(receive.context, posted);
}

/// News of the job's ranks reaches every machine. Of any other endpoint, only a link tells.
void Matcher::watch_sources(ContextQueues& queues, const Pattern& pattern) {
  if (!pattern.any_source()) return watch(pattern.source.machine);
  if (std::exchange(queues.members_watched, true)) return;
  for (const std::uint32_t member : queues.members) {
    const auto peer = wire::PeerId::unpack(member);
    if (!host_.is_rank(peer)) watch(peer.machine);
  }
}

void Matcher::watch(wire::MachineId machine) {
  if (machine == self_.machine) return;
  if (machine.value >= watched_.size()) watched_.resize(machine.value + 1);
  if (watched_[machine.value]) return;
  watched_[machine.value] = true;
  host_.submit(bytes_of(wire::WatchCommand{.machine = machine}));
}

PostedReceive Matcher::take(PostedQueue& posted, PoolIndex index) {
  const PostedReceive receive = posted.take(index);
  places_[receive.request.value].index = no_index;
  return receive;
}

/// False if no receive or claim takes the message, even if a probe has seen it.
bool Matcher::offer_without_keeping(Message& message, const std::optional<ByteView>& payload) {
  Envelope& envelope = message.envelope;
  if (sources_.loss_of(envelope.source) != nullptr) return false;
  PostedQueue& posted = queues(message.context).posted;
  while (true) {
    const PoolIndex found = posted.find(envelope.source, envelope.tag);
    if (found == no_index || !holds_.may_overtake(envelope.source.machine, posted[found]))
      return false;
    const PostedReceive receive = take(posted, found);
    if (receive.mode == ReceiveMode::peek) {
      complete(describe(receive, envelope));
      continue;
    }
    holds_.take();
    if (receive.mode == ReceiveMode::take) {
      deliver(receive, message, payload);
    } else {
      inventory_.keep(envelope, {});
      hand_over(receive, message);
    }
    return true;
  }
}

/// The machine's lost sources, and then the receives that accept anything of it, oldest first.
std::vector<wire::Want> Matcher::wants_from(wire::MachineId machine) {
  using Scope = wire::Want::Scope;
  std::vector<wire::Want> wants;
  for (const auto& [peer, loss] : sources_.losses()) {
    if (peer.machine == machine) wants.push_back({.scope = Scope::nothing, .source = peer.slot});
  }
  std::size_t count = 0;
  for (const auto& [context, waiting] : contexts_) count += waiting.posted.most_awaiting(machine);
  if (count > Holds::longest_list) {
    wants.push_back({.scope = Scope::everything, .order = next_order_ - 1});
    return wants;
  }
  const auto excluded = std::ssize(wants);
  for (const auto& [context, waiting] : contexts_) {
    if (waiting.posted.most_awaiting(machine) == 0) continue;
    for (const PoolIndex index : waiting.posted.all()) {
      const PostedReceive& receive = waiting.posted[index];
      if (receive.pattern.any_source() || receive.pattern.source.machine == machine)
        wants.push_back(Holds::want_of(context, receive));
    }
  }
  std::ranges::sort(wants.begin() + excluded, wants.end(), {}, &wire::Want::order);
  return wants;
}

wire::CompletionReport Matcher::describe(const PostedReceive& receive, const Envelope& envelope) {
  return {.matched = 1,
          .request = receive.request,
          .peer = envelope.source,
          .address = receive.buffer.address,
          .incarnation = envelope.orphaned ? envelope.sender_of_orphan()
                                           : sources_[envelope.source].incarnation,
          .tag = envelope.tag,
          .length = envelope.length,
          .value = envelope.immediate};
}

/// Returns the receive's completion, should the bytes get to it.
wire::CompletionReport Matcher::note_match(const PostedReceive& receive, const Envelope& envelope) {
  wire::CompletionReport report = describe(receive, envelope);
  tracer_.reached(wire::Milestone::matched, self_, report, envelope.proposal, envelope.ticket);
  if (receive.buffer.length < envelope.length) report.cause = Cause::truncated;
  return report;
}

/// Gives a message that was never kept to a receive.
void Matcher::deliver(const PostedReceive& receive, const Message& message,
                      const std::optional<ByteView>& payload) {
  wire::CompletionReport report = note_match(receive, message.envelope);
  if (!payload) return pull(receive, message, report);
  if (const auto landing = landing_for(receive, report))
    copy_bytes(landing->data(), payload->first(landing->size()));
  if (message.envelope.at_sender) senders_.finish(message, Cause::none, 0);
  complete(report);
}

/// Gives a kept message to a receive or a claim.
void Matcher::hand_over(const PostedReceive& receive, const Message& message) {
  const Envelope& envelope = message.envelope;
  if (receive.mode == ReceiveMode::claim) {
    add_claim(receive.request, message);
    return complete(describe(receive, envelope));
  }
  wire::CompletionReport report = note_match(receive, envelope);
  if (envelope.at_sender) {
    release(envelope);
    return pull(receive, message, report);
  }
  release(envelope, landing_for(receive, report).value_or(ByteSpan{}));
  complete(report);
}

void Matcher::add_claim(wire::RequestId request, const Message& message) {
  if (spare_claims_.empty()) {
    claims_.emplace(request, Claimed{message});
    return;
  }
  spare_claims_.back().key() = request;
  spare_claims_.back().mapped() = {message};
  claims_.insert(std::move(spare_claims_.back()));
  spare_claims_.pop_back();
}

/// Where an eager payload goes. If that memory isn't there, it fails the report.
std::optional<ByteSpan> Matcher::landing_for(const PostedReceive& receive,
                                             wire::CompletionReport& report) {
  const std::uint64_t length = std::min(report.length, receive.buffer.length);
  report.protocol = Protocol::eager;
  inventory_.count_eager(length);
  const auto landing = host_.writable(receive.buffer.part(0, length));
  if (!landing) report.cause = Cause::bad_buffer;
  return landing;
}

void Matcher::pull(const PostedReceive& receive, const Message& message,
                   wire::CompletionReport report) {
  if (sender_has_left(message.envelope)) {
    report.cause = Cause::message_withdrawn;
    return complete(report);
  }
  senders_.pull(message, report,
                receive.buffer.part(0, std::min(report.length, receive.buffer.length)));
}

void Matcher::release(const Envelope& envelope, ByteSpan into) {
  inventory_.release(envelope, into);
  holds_.note_room(inventory_.envelopes());
}

void Matcher::refuse(const Message& message, Cause cause, std::uint64_t value) {
  if (!message.envelope.at_sender || sender_has_left(message.envelope)) return;
  senders_.finish(message, cause == Cause::closed ? Cause::peer_left : cause, value);
}

void Matcher::end_context(Context context, ContextQueues& queues, Cause cause,
                          std::uint64_t value) {
  for (const PoolIndex index : queues.posted.all()) {
    const PostedReceive receive = take(queues.posted, index);
    fail(receive.request, {cause, receive.pattern.source, value});
  }
  for (const Envelope& envelope : queues.unexpected.take_if(every))
    drop({envelope, context}, cause, value);
}

void Matcher::fail(wire::RequestId request, const Obstacle& obstacle) {
  complete({.cause = obstacle.cause,
            .request = request,
            .peer = obstacle.peer,
            .value = obstacle.value});
}

void Matcher::complete(const wire::CompletionReport& report) {
  tracer_.reached(wire::Milestone::completed, self_, report, report.protocol);
  host_.complete(report);
}

}  // namespace orrery::core
