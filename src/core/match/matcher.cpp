#include "core/match/matcher.hpp"

#include "base/invariant.hpp"

namespace orrery::core {
namespace {

template <typename Notice>
Notice read(ByteView& record) {
  const std::optional<Notice> notice = take<Notice>(record);
  ORRERY_INVARIANT(notice.has_value());
  return *notice;
}

PostedReceive as_posted(const wire::ReceiveCommand& command, std::uint64_t order) {
  return {.pattern = {command.source, command.tag, command.ignore},
          .buffer = command.buffer,
          .request = command.request,
          .mode = command.mode,
          .order = order};
}

}  // namespace

Matcher::Matcher(MatcherHost& host, wire::MatcherStatus& status, std::uint64_t unexpected_bytes)
    : output_{host},
      credits_(output_, status),
      receives_(output_, status, contexts_),
      messages_(output_, status, credits_, peers_, unexpected_bytes),
      deliveries_(output_, status, messages_) {}

template <typename Command>
void Matcher::defer(const Command& command) {
  std::uint64_t echo = echo_awaited_;
  if constexpr (std::is_same_v<Command, wire::ReceiveCommand>) {
    // If the probe asked only once it had missed, later acknowledgements would overtake it.
    if (command.waits == 0) {
      watch_sources(command);
      echo = ask_for_echo();
    }
  }
  deferred_.push_back({command, echo});
  if constexpr (requires { command.request; }) deferred_requests_[command.request.value];
  start_deferred();
}

void Matcher::execute(const wire::ReceiveCommand& command) {
  output_.tracer.posted({}, command);
  if (defers() || !(start_usual(command) || start(command, std::nullopt))) defer(command);
}

inline ContextQueues* Matcher::usual_queues_of(const wire::ReceiveCommand& command) {
  if (command.waits == 0 || command.source == wire::any_peer || !arrivals_.is_receiving() ||
      searcher_.is_searching() || contexts_.closure(command.context)) {
    return nullptr;
  }
  ContextQueues& queues = contexts_[command.context];
  if (queues.stall || !queues.unexpected.empty()) return nullptr;
  const Peer& source = peers_[command.source];
  const bool is_sound = source.is_watched && source.standing.obstacle == Cause::none &&
                        source.standing.is_done_sending == 0;
  return is_sound ? &queues : nullptr;
}

/// Most receives name a source in good standing, and come before their messages. This does for
/// those what `start` would, at half the cost, and nothing for any other.
[[gnu::flatten]] bool Matcher::start_usual(const wire::ReceiveCommand& command) {
  ContextQueues* queues = usual_queues_of(command);
  if (queues == nullptr) return false;
  queues->unexpected.note_search({command.ignore, false});
  receives_.push(*queues, as_posted(command, receives_.take_order()));
  return true;
}

bool Matcher::has_nothing_for(const wire::ReceiveCommand& command) {
  const ContextQueues* queues = defers() ? nullptr : usual_queues_of(command);
  return queues != nullptr && queues->size() == 0 && !queues->unexpected.has_gaps() &&
         !peers_.is_quarantined(command.source);
}

void Matcher::execute(const wire::ReceiveClaimedCommand& command) {
  output_.tracer.posted({}, command);
  defers() ? defer(command) : start(command);
}

void Matcher::execute(const wire::CancelCommand& command) {
  // Any other request might end meanwhile, and the cancel would then hit its next user.
  if (!deferred_requests_.contains(command.request.value)) return start(command);
  std::optional<wire::CancelCommand>& cancel = deferred_requests_.at(command.request.value);
  if (!cancel || command.abandon != 0) cancel = command;
}

/// The agent need not hear of MPI's communicators, as it watches all of MPI's world in any case.
void Matcher::execute(const wire::EnrollCommand& command) {
  if (command.change != wire::Enrolment::watch && !wire::is_of_mpi(command.context))
    output_.submit(command);
  defers() ? defer(command) : start(command);
}

void Matcher::execute(const wire::CloseContextsCommand& command) {
  output_.submit(command);
  close_contexts({command.first, command.last, command.value});
}

void Matcher::execute(const wire::AcknowledgeCommand& command) {
  output_.submit(command);
  echo_awaited_ = echoes_asked_ += 1 + command.further;
}

void Matcher::execute(const wire::StopReceivingCommand& command) {
  output_.submit(command);
  close();
}

void Matcher::execute(const wire::LeaveCommand& command) {
  close();
  deliveries_.note_leave();
  output_.submit(command);
}

void Matcher::apply(ByteView record) {
  if (static_cast<wire::ReportKind>(record.front()) != wire::ReportKind::arrival)
    return apply_rare(record);
  const auto arrival = read<wire::Arrival>(record);
  if (arrival.is_pick == 0) credits_.note_read();
  arrive(arrival, record);
}

/// The notice may list all receives, index all messages by source, and move a peer's messages to
/// another queue. The last is done for all the peers of one round of news together.
std::size_t Matcher::memory_for_rare(ByteView notice) {
  using namespace wire;
  constexpr std::size_t bytes_per_receive = 64;
  constexpr std::size_t bytes_to_index = 16;
  constexpr std::size_t bytes_to_move = 208;
  const auto for_news_of = [&](PeerRange peers) {
    const std::size_t moved =
        std::min(peers_.messages_of(peers) + news_.messages_to_set_aside(), messages_.size());
    return moved > 0 ? moved * bytes_to_move + messages_.size() * bytes_to_index : 0;
  };
  const std::size_t bytes = receives_.size() * bytes_per_receive;
  switch (static_cast<ReportKind>(notice.front())) {
    case ReportKind::standing: {
      const auto standing = read<StandingNotice>(notice);
      const bool may_move_some = standing.quarantine != Cause::none || peers_.has_quarantined();
      return bytes + (may_move_some ? for_news_of(peers_of(standing)) : 0);
    }
    case ReportKind::discard: return bytes + for_news_of(peers_of(read<DiscardNotice>(notice)));
    case ReportKind::orphan: return bytes + for_news_of(read<OrphanNotice>(notice).peer);
    case ReportKind::interruption:
      return bytes + for_news_of(peers_of(read<InterruptionNotice>(notice)));
    default: return bytes;
  }
}

void Matcher::do_without_notices(bool gives_up) {
  deliveries_.set_has_notices(false);
  searcher_.do_without_notices();
  std::erase_if(deferred_, [&](const Deferred& deferred) {
    return std::visit([&](const auto& command) { return try_to_end(command, gives_up); },
                      deferred.command);
  });
  start_deferred();
  while (const auto copy = deliveries_.take_any_undecided(!gives_up)) stalls_.match_again(*copy);
  release_cancels(UINT64_MAX);
  // The end of a stall may have handed further cancels on.
  searcher_.do_without_notices();
  if (gives_up) receives_.fail_all(Cause::system);
}

template <typename Command>
bool Matcher::try_to_end(const Command& deferred, bool gives_up) {
  if constexpr (requires { deferred.request; }) {
    Cause cause = gives_up ? Cause::system : Cause::none;
    wire::PeerId source = wire::any_peer;
    if constexpr (std::is_same_v<Command, wire::ReceiveCommand>) {
      source = deferred.source;
      if (deferred.waits == 0) cause = Cause::envelope_limit;
    } else if (deferred.request == deferred.claim) {
      // Nobody waits for the end of a claim.
      return false;
    }
    if (deferred_requests_.at(deferred.request.value)) cause = Cause::cancelled;
    if (cause == Cause::none) return false;
    deferred_requests_.erase(deferred.request.value);
    output_.fail(deferred.request, cause, source);
    return true;
  }
  return false;
}

void Matcher::preview(ByteView record) {
  const auto notice = read<wire::PayloadNotice>(record);
  deliveries_.end_wait_for(notice, record);
}

bool Matcher::has_message_for(const wire::ReceiveCommand& command) {
  return contexts_.find(command.context) != nullptr &&
         contexts_[command.context].has_message_for(as_posted(command, 0).pattern);
}

bool Matcher::has_yet_to_hear_for(wire::RequestId receive) {
  const WaitingReceives::Position position = receives_.find(receive);
  return position.queues == nullptr || position.queues->stall ||
         searcher_.is_searching_for(position.receive());
}

void Matcher::list_messages(std::size_t most, Instant now,
                            absl::FunctionRef<void(const wire::Pending&)> visit) const {
  const auto has_messages = [](const ContextQueues& queues) { return !queues.unexpected.empty(); };
  const auto in_use =
      static_cast<std::size_t>(std::ranges::count_if(contexts_.all(), has_messages));
  std::size_t listed = 0;
  for (const ContextQueues& queues : contexts_.all()) {
    if (!has_messages(queues) || listed >= most) continue;
    const std::size_t share = std::max<std::size_t>(1, most / in_use);
    queues.unexpected.for_oldest(share, [&](const Envelope& envelope, Stamp arrived) {
      ++listed;
      visit({.activity = wire::Activity::send,
             .wait = wire::Wait::receive,
             .protocol = envelope.proposal,
             .at_sender = envelope.at_sender,
             .peer = envelope.source,
             .context = queues.context,
             .tag = envelope.tag,
             .length = envelope.length,
             .age_milliseconds = arrived.milliseconds_before(now),
             .sequence = wire::stream_position_of(envelope.sequence).value});
    });
  }
}

void Matcher::list_set_aside(absl::FunctionRef<void(wire::PeerId, std::size_t)> visit) const {
  const auto has_some = [](const ContextQueues& queues) {
    return queues.set_aside && !queues.set_aside->empty();
  };
  // After a cut there may be thousands of peers, of which none has a message.
  if (!peers_.has_quarantined() || std::ranges::none_of(contexts_.all(), has_some)) return;
  for (const Peer& peer : peers_.all()) {
    if (peer.set_aside > 0) visit(peer.standing.peer, peer.set_aside);
  }
}

void Matcher::start_deferred(Cause miss) {
  const auto begin = [&]<typename Command>(const Command& command) {
    if constexpr (std::is_same_v<Command, wire::ReceiveCommand>) {
      if (!start(command, miss)) return false;
    } else {
      start(command);
    }
    if constexpr (requires { command.request; }) {
      const auto cancel = deferred_requests_.extract(command.request.value).mapped();
      if (cancel) start(*cancel);
    }
    return true;
  };
  for (; !deferred_.empty(); deferred_.pop_front()) {
    Deferred& next = deferred_.front();
    // Once the endpoint has stopped receiving, nothing that the agent could say matters.
    if (arrivals_.is_receiving() && (is_amid_news_ || next.echo > echoes_heard_)) return;
    if (std::visit(begin, next.command)) continue;
    next.echo = echo_awaited_;
    return;
  }
}

bool Matcher::start(const wire::ReceiveCommand& command, std::optional<Cause> miss) {
  const PostedReceive receive = as_posted(command, receives_.take_order());
  if (is_refused(command.context, receive)) return true;
  // A lost source's messages are set aside, so only those of a predecessor that left are found.
  ContextQueues& queues = contexts_[command.context];
  if (queues.unexpected.has_gaps() && !queues.stall) [[unlikely]] {
    if (const PoolIndex found = queues.unexpected.find(receive.pattern); found != no_index)
      arrivals_.stalls_for_loan(queues, receive, queues.unexpected[found].source);
  }
  if (queues.spares(receive.pattern)) [[unlikely]] {
    begin_to_wait(queues, receive);
    queues.stall->receives.push_back({receive.request, receive.order});
    if (command.waits == 0)
      queues.stall->probes.push_back({{receive.request, receive.order}, Cause::no_message});
    if (!obstacle_to_waiting(queues, receive)) watch_sources(command);
  } else if (const PoolIndex found = queues.unexpected.find(receive.pattern); found != no_index) {
    arrivals_.hand_over(receive, queues, queues.unexpected, found);
  } else if (const auto obstacle = obstacle_to_waiting(queues, receive)) {
    output_.fail(command.request, obstacle->cause, obstacle->peer);
  } else if (news_.ask_about_leave(queues, receive)) {
    // While it is deferred, neither a miss nor a cancel can end it before the answer.
    echo_awaited_ = ask_for_echo();
    return false;
  } else if (const bool may_have_left = watch_sources(command); command.waits != 0) {
    begin_to_wait(queues, receive);
    // Only a collective's probe gets this far if it waits for a leaver in vain.
    if (command.mode == wire::ReceiveMode::peek && peers_.done_sending().contains(command.source))
      news_.fail_hopeless_receives(queues);
  } else if (miss == Cause::no_message && searcher_.is_searching()) {
    // There is room, but the machines have yet to send what they hold back.
    receives_.note_poll(receive.pattern);
    begin_to_wait(queues, receive);
    searcher_.cancel(receives_.find(command.request), Cause::no_message);
  } else if (miss || (!may_have_left && !searcher_.is_searching())) {
    receives_.note_poll(receive.pattern);
    output_.fail(command.request, miss.value_or(Cause::no_message), command.source);
  } else {
    return false;
  }
  return true;
}

void Matcher::begin_to_wait(ContextQueues& queues, const PostedReceive& receive) {
  receives_.push(queues, receive);
  if (searcher_.is_searching()) searcher_.look_for(receive);
}

/// Fails a receive that may not even look at what has arrived.
bool Matcher::is_refused(Context context, const PostedReceive& receive) {
  if (!arrivals_.is_receiving()) {
    output_.fail(receive.request, Cause::closed, wire::any_peer);
    return true;
  }
  if (const auto blame = contexts_.closure(context)) {
    output_.fail(receive.request, Cause::group_broken, receive.pattern.source, *blame);
    return true;
  }
  if (!receive.pattern.any_source() || peers_.lost().empty()) return false;
  const auto loss = news_.loss_of_member(context, receive.order);
  if (loss) output_.fail(receive.request, loss->cause, loss->peer);
  return loss.has_value();
}

void Matcher::start(const wire::CancelCommand& command) {
  const WaitingReceives::Position position = receives_.find(command.request);
  if (position.queues != nullptr) {
    receives_.note_poll(position.receive().pattern);
    if (command.abandon != 0) return searcher_.drop(position);
    if (!holds_cancel(position)) searcher_.cancel(position);
    return;
  }
  command.abandon != 0 ? deliveries_.abandon(command.request) : output_.submit(command);
}

/// The agent's answer puts off the news of the leaver's loss, so the application has to get it.
bool Matcher::holds_cancel(WaitingReceives::Position position) {
  const PostedReceive& receive = position.receive();
  if (peers_.done_sending().empty() || receive.pattern.any_source() ||
      !peers_[receive.pattern.source].has_asked_about_leave) {
    return false;
  }
  if (std::ranges::find(held_cancels_, receive.order, &HeldCancel::order) == held_cancels_.end())
    held_cancels_.push_back({receive.request, receive.order, ask_for_echo()});
  return true;
}

void Matcher::release_cancels(std::uint64_t echo) {
  std::erase_if(held_cancels_, [&](const HeldCancel& cancel) {
    if (cancel.echo > echo) return false;
    const WaitingReceives::Position position = receives_.find(cancel.request, cancel.order);
    if (position.queues != nullptr) searcher_.cancel(position);
    return true;
  });
}

void Matcher::start(const wire::EnrollCommand& command) {
  if (command.change == wire::Enrolment::watch) return watch_members(command.context);
  if (command.change == wire::Enrolment::dismiss)
    return contexts_.dismiss(command.context, command.peer, receives_.next_order());
  // The agent forgets that it watches a context once all its members are dismissed.
  ContextMembers* members = contexts_.members(command.context);
  if (members != nullptr && members->is_vacant() && std::exchange(members->watched, false))
    watch_members(command.context);
  contexts_.enroll(command.context, command.peer);
  const bool brings_loss = command.peer == wire::any_peer
                               ? !peers_.lost().empty()
                               : peers_.lost().find(command.peer) != nullptr;
  if (brings_loss) news_.fail_hopeless_receives(contexts_[command.context]);
}

/// For a receive that has found no message: why it can't wait for one, if there is a reason.
std::optional<Obstacle> Matcher::obstacle_to_waiting(ContextQueues& queues,
                                                     const PostedReceive& receive) {
  if (!receive.pattern.any_source()) return news_.obstacle_of_source(receive);
  return peers_.neglected().empty() ? std::nullopt : news_.neglected_sender(queues, receive);
}

bool Matcher::watch_sources(const wire::ReceiveCommand& command) {
  if (command.source == wire::any_peer) {
    watch_members(command.context);
    return false;
  }
  if (std::exchange(peers_[command.source].is_watched, true)) return false;
  output_.submit(wire::WatchCommand{.peer = command.source});
  return true;
}

void Matcher::watch_members(Context context) {
  ContextMembers* members = contexts_.members(context);
  if (members == nullptr || std::exchange(members->watched, true) || wire::is_of_mpi(context))
    return;
  output_.submit(wire::EnrollCommand{
      .change = wire::Enrolment::watch, .peer = wire::any_peer, .context = context});
}

std::uint64_t Matcher::ask_for_echo() {
  output_.submit(wire::EchoCommand{});
  return ++echoes_asked_;
}

/// A notice of several peers is applied to each that has a record, as nothing here is of another.
template <typename Notice, typename Apply>
void Matcher::apply_to_each(const Notice& notice, Apply apply) {
  if (notice.further == 0) return apply(notice);
  Notice single = notice;
  single.further = 0;
  peers_.for_each_of(wire::peers_of(notice), [&](wire::PeerId peer) {
    single.peer = peer;
    apply(single);
  });
}

void Matcher::apply(const wire::StandingNotice& notice) {
  apply_to_each(notice, [&](const wire::StandingNotice& single) {
    if (single.quarantine != Cause::none) stalls_.match_followers_of(single.peer);
    news_.apply(single);
    if (single.quarantine != Cause::none) stalls_.stop_awaiting_loans_of(single.peer);
  });
  if (notice.further > 0) news_.apply_to_run(notice);
}

void Matcher::apply(const wire::InterruptionNotice& notice) {
  apply_to_each(notice, [&](const wire::InterruptionNotice& single) {
    const std::uint64_t blame = single.blame().packed();
    for (const Context context : news_.interrupted_by(single))
      execute(wire::CloseContextsCommand{.first = context, .last = context, .value = blame});
  });
}

void Matcher::apply_rare(ByteView record) {
  using namespace wire;
  switch (static_cast<ReportKind>(record.front())) {
    case ReportKind::payload: {
      const auto notice = read<PayloadNotice>(record);
      sends_.apply(notice, record);
      if (const auto copy = deliveries_.take_undecided(notice)) stalls_.match_again(*copy);
      return;
    }
    case ReportKind::recall: return sends_.apply(read<RecallNotice>(record));
    case ReportKind::news: return apply(read<NewsNotice>(record));
    case ReportKind::standing: return apply(read<StandingNotice>(record));
    case ReportKind::discard:
      return apply_to_each(read<DiscardNotice>(record),
                           [&](const DiscardNotice& single) { news_.apply(single); });
    case ReportKind::orphan: return news_.apply(read<OrphanNotice>(record));
    case ReportKind::interruption: return apply(read<InterruptionNotice>(record));
    case ReportKind::closed: {
      const auto notice = read<ClosedNotice>(record);
      return close_contexts({notice.context, notice.context, notice.value});
    }
    case ReportKind::search: return apply(read<SearchNotice>(record));
    case ReportKind::echo: return apply(read<EchoNotice>(record));
    case ReportKind::credit: return credits_.apply(read<CreditNotice>(record));
    default: ORRERY_INVARIANT(false);
  }
}

void Matcher::apply(const wire::NewsNotice& notice) {
  is_amid_news_ = notice.begins != 0;
  if (is_amid_news_) return;
  news_.settle();
  claims_.retry_stalled();
  stalls_.retry();
  start_deferred();
}

void Matcher::apply(const wire::SearchNotice& notice) {
  searcher_.apply(notice);
  if (notice.event == wire::SearchEvent::end || notice.is_complete != 0) {
    news_.note_progress_of_search(notice.machine);
    if (!is_amid_news_) news_.settle();
  }
  if (notice.event != wire::SearchEvent::begin) return;
  for (const wire::PeerId peer : peers_.neglected()) {
    if (peers_[peer].standing.machine == notice.machine) news_.fail_for_neglect(peer);
  }
}

void Matcher::apply(const wire::EchoNotice& notice) {
  if (notice.at_tick != 0) return searcher_.tick();
  release_cancels(echoes_heard_ += 1 + notice.further);
  // The agent has counted the messages that were on their way here, which receives may have taken.
  const bool at_cap = notice.at_cap != 0 && notice.envelopes_freed == credits_.envelopes_freed();
  start_deferred(at_cap ? Cause::envelope_limit : Cause::no_message);
}

void Matcher::close_contexts(const wire::ClosedContexts::Run& run) {
  contexts_.close(run);
  for (const Context context : contexts_.between(run.first, run.last))
    news_.empty_out(contexts_[context], Cause::group_broken, run.value);
}

void Matcher::close() {
  stalls_.write_off_loans();
  searcher_.close();
  arrivals_.stop_receiving();
  for (ContextQueues& queues : contexts_.all()) news_.empty_out(queues, Cause::closed, 0);
  claims_.close();
  stalls_.retry();
  start_deferred();
}

}  // namespace orrery::core
