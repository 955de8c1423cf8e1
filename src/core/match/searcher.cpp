#include "core/match/searcher.hpp"

namespace orrery::core {
namespace {

using Position = WaitingReceives::Position;

/// Any further cancel takes effect at once. Those of probes and claims have as many more.
constexpr std::size_t pending_cancel_limit = 256;
/// This is half a second. A machine that has not looked by then may be paused or cut off.
constexpr std::uint32_t ticks_for_a_cancel = 10;
/// A turn keeps the other machines' messages waiting, so it takes this many lost picks in a row.
constexpr std::uint32_t losses_for_a_turn = 3;

/// A list may get twice as long as a new one would be, so that renewing it costs no more than that.
constexpr bool is_mostly_stale(std::uint64_t length, std::size_t waiting) {
  return length > 2 * waiting + 1024;
}

}  // namespace

auto Searcher::searches_for(const Pattern& pattern) {
  const auto [first, last] = pattern.any_source() || searches_.empty()
                                 ? std::pair{searches_.begin(), searches_.end()}
                                 : searches_.equal_range(peers_[pattern.source].standing.machine);
  return std::ranges::subrange(first, last);
}

template <typename IsDue>
void Searcher::finish_cancels(IsDue is_due) {
  std::erase_if(cancels_, [&](const Entry& cancel) {
    const Position position = receives_.find(cancel.request, cancel.order);
    if (position.queues == nullptr) return true;
    if (!is_due(cancel, position)) return false;
    if (position.receive().mode == wire::ReceiveMode::take ||
        !leaves_to_stall(position, cancel.cause))
      receives_.fail(position, cancel.cause);
    return true;
  });
}

void Searcher::apply(const wire::SearchNotice& notice) {
  using enum wire::SearchEvent;
  if (notice.event == begin) return this->begin(notice);
  const auto found = searches_.find(notice.machine);
  if (found == searches_.end()) return;
  Search& search = found->second;
  if (notice.event == pass) {
    search.covers = notice.number >= search.first_trusted_series ? notice.covers : 0;
    search.is_overdue = false;
    if (notice.is_complete != 0) {
      search.answered = std::max(search.answered, search.covers);
      search.exhausted = search.covers;
    }
  } else if (notice.event == again || (notice.event == stray && search.covers > 0)) {
    look_again(notice.machine);
  } else if (notice.event == refusal) {
    finish_cancels_of_takes();
  } else if (notice.event == room) {
    search.window += wire::search_window / 2;
    tell(notice.machine, search);
  } else if (notice.event == end) {
    searches_.erase(found);
    if (searches_.empty()) in_order_ = reserve::Vector<Entry>();
  }
  if (turn_ && turn_->machine == notice.machine &&
      (notice.event == end || search.answered > turn_->order)) {
    end_turn();
  }
  finish_cancels([&](const Entry&, Position position) {
    return search_awaited_by(position.receive()) == nullptr;
  });
}

void Searcher::look_for(const PostedReceive& receive) {
  if (is_mostly_stale(in_order_.size(), receives_.size())) {
    std::erase_if(in_order_, [&](const Entry& entry) {
      return receives_.find(entry.request, entry.order).queues == nullptr;
    });
  }
  in_order_.push_back({.request = receive.request, .order = receive.order});
  if (turn_ && !receive.pattern.any_source()) end_turn();
  if (!turn_ && receive.pattern.any_source()) give_turn_if_owed(receive);
  for (auto& [machine, search] : searches_for(receive.pattern)) tell(machine, search);
}

void Searcher::note_pick(const wire::Arrival& pick, bool is_taken) {
  const auto found = searches_.find(peers_[pick.ticket.source].standing.machine);
  if (found == searches_.end()) return;
  Search& search = found->second;
  search.lost_picks = is_taken ? 0 : search.lost_picks + 1;
  search.last_lost = {pick.context, pick.ticket.source, pick.tag};
  if (is_taken) search.ticks_for_turn = 1;
}

void Searcher::give_turn_if_owed(const PostedReceive& wildcard) {
  if (searches_.size() < 2) return;
  const Context context = receives_.find(wildcard.request).queues->context;
  const auto losses = [&](const auto& entry) -> std::uint32_t {
    const Search& search = entry.second;
    const wire::Sighting& lost = search.last_lost;
    const bool is_accepted =
        lost.context == context && wildcard.pattern.accepts(lost.source, lost.tag);
    return is_accepted && !search.is_overdue ? search.lost_picks : 0;
  };
  const auto worst_off = std::ranges::max_element(searches_, {}, losses);
  if (losses(*worst_off) < losses_for_a_turn) return;
  auto& [machine, search] = *worst_off;
  search.lost_picks = 0;
  turn_ = {machine, wildcard.order, search.ticks_for_turn};
  ask_for_tick();
}

void Searcher::end_turn() {
  turn_.reset();
  for (auto& [machine, search] : searches_) tell(machine, search);
}

void Searcher::ask_for_tick() {
  if (!std::exchange(awaits_tick_, true)) output_.submit(wire::EchoCommand{.at_tick = 1});
}

bool Searcher::covers(wire::PeerId source, const PostedReceive& receive) {
  const auto found = searches_.find(peers_[source].standing.machine);
  return found != searches_.end() && receive.order < found->second.covers;
}

void Searcher::note_bypass(ContextQueues& queues, wire::PeerId source, Tag tag) {
  const PoolIndex found = queues.posted.find(source, tag);
  if (found == no_index || !covers(source, queues.posted[found])) return;
  const wire::MachineId machine = peers_[source].standing.machine;
  if (searches_.at(machine).shunned.insert(source.slot).second) look_again(machine);
}

void Searcher::stop_shunning(wire::PeerId source) {
  // No receive could have matched that source's messages at the time of its cancel.
  finish_cancels_of_takes();
  const auto found = searches_.find(source.machine);
  if (found != searches_.end() && found->second.shunned.erase(source.slot) > 0)
    look_again(found->first);
}

void Searcher::look_again(wire::MachineId machine) {
  const auto found = searches_.find(machine);
  if (found == searches_.end()) return;
  Search& search = found->second;
  search.distrust();
  begin_series(search);
  tell(machine, search);
}

wire::MachineId Searcher::distrust(wire::PeerId source) {
  const wire::MachineId machine = peers_[source].standing.machine;
  if (const auto found = searches_.find(machine); found != searches_.end())
    found->second.distrust();
  return machine;
}

bool Searcher::leaves_to_stall(Position position, Cause cause) {
  const PostedReceive& receive = position.receive();
  if (receive.is_dropped || !position.queues->owes_message_to(receive.pattern)) return false;
  ContextStall& stall = *position.queues->stall;
  const ContextStall::Cancel cancel{{receive.request, receive.order}, cause, stall.pushes};
  receive.mode == wire::ReceiveMode::take ? stall.cancels.push_back(cancel)
                                          : stall.probes.push_back(cancel);
  return true;
}

void Searcher::cancel(Position position, Cause cause) {
  const PostedReceive& receive = position.receive();
  if (std::ranges::find(cancels_, receive.order, &Entry::order) != cancels_.end()) return;
  if (leaves_to_stall(position, cause)) return;
  const bool is_probe = receive.mode != wire::ReceiveMode::take && !receive.is_dropped;
  if (search_awaited_by(receive) == nullptr ||
      cancels_.size() >= (is_probe ? 2 : 1) * pending_cancel_limit)
    return receives_.fail(position, cause);
  cancels_.push_back({.request = receive.request, .cause = cause, .order = receive.order});
  if (turn_) end_turn();
  ask_for_tick();
}

/// Nobody polls for a part of a collective.
void Searcher::drop(Position position) {
  if (position.queues->context.value >= wire::private_contexts ||
      position.receive().mode != wire::ReceiveMode::take) {
    return receives_.fail(position, Cause::cancelled);
  }
  position.queues->posted.note_dropped(position.index);
  cancel(position);
}

void Searcher::tick() {
  for (Entry& cancel : cancels_) ++cancel.ticks;
  finish_cancels([&](const Entry& cancel, Position position) {
    while (Search* search = search_awaited_by(position.receive())) {
      if (cancel.ticks < ticks_for_a_cancel) return false;
      search->is_overdue = true;
    }
    return true;
  });
  if (turn_ && --turn_->ticks_left == 0) {
    std::uint32_t& ticks = searches_.at(turn_->machine).ticks_for_turn;
    ticks = std::min(2 * ticks, ticks_for_a_cancel);
    end_turn();
  }
  awaits_tick_ = false;
  if (!cancels_.empty() || turn_) ask_for_tick();
}

void Searcher::close() {
  finish_cancels([](const Entry&, Position) { return true; });
}

void Searcher::do_without_notices() {
  for (Entry& cancel : cancels_) {
    if (cancel.cause == Cause::no_message) cancel.cause = Cause::envelope_limit;
  }
  close();
}

void Searcher::begin(const wire::SearchNotice& notice) {
  if (searches_.empty()) {
    for (ContextQueues& queues : contexts_.all()) {
      for (const PoolIndex index : queues.posted.all()) {
        const PostedReceive& receive = queues.posted[index];
        in_order_.push_back({.request = receive.request, .order = receive.order});
      }
    }
    std::ranges::sort(in_order_, {}, &Entry::order);
  }
  Search& search = searches_[notice.machine];
  search = {.number = static_cast<std::uint32_t>(notice.number)};
  begin_series(search);
  tell(notice.machine, search);
}

void Searcher::begin_series(Search& search) {
  search.preamble = {{.step = wire::SearchStep::begin, .serial = ++search.series}};
  for (const wire::Slot source : search.shunned)
    search.preamble.push_back({.step = wire::SearchStep::shun, .source = source});
  search.told_in_series = 0;
  search.next_order = 0;
}

void Searcher::tell(wire::MachineId machine, Search& search) {
  for (; search.window > 0; --search.window) {
    const std::optional<wire::SearchFrame> frame = next_frame(machine, search);
    if (!frame) return;
    output_.submit(
        wire::SearchCommand{.machine = machine, .number = search.number, .frame = *frame});
  }
}

std::optional<wire::SearchFrame> Searcher::next_frame(wire::MachineId machine, Search& search) {
  if (is_mostly_stale(search.told_in_series, receives_.most())) begin_series(search);
  if (!search.preamble.empty()) {
    const wire::SearchFrame frame = search.preamble.front();
    search.preamble.pop_front();
    return frame;
  }
  for (auto next = std::ranges::lower_bound(in_order_, search.next_order, {}, &Entry::order);
       next != in_order_.end(); ++next) {
    if (turn_ && turn_->machine != machine && next->order >= turn_->order) break;
    search.next_order = next->order + 1;
    const Position position = receives_.find(next->request, next->order);
    if (position.queues == nullptr) continue;
    const PostedReceive& receive = position.receive();
    const Pattern& pattern = receive.pattern;
    if (!pattern.any_source() && peers_[pattern.source].standing.machine != machine) continue;
    ++search.told_in_series;
    // Many machines may have a message for a wildcard, and all but one would send theirs in vain.
    return {{.step = wire::SearchStep::pattern,
             .with_payload = receive.mode == wire::ReceiveMode::take && !pattern.any_source(),
             .source = pattern.source.slot,
             .context = position.queues->context,
             .tag = pattern.tag,
             .ignore = pattern.ignore,
             .serial = receive.order}};
  }
  return std::nullopt;
}

/// One that may yet bring the receive a message that was held back when it was posted, or null.
Searcher::Search* Searcher::search_awaited_by(const PostedReceive& receive) {
  for (auto& [machine, search] : searches_for(receive.pattern)) {
    if (receive.order >= search.answered && !search.is_overdue) return &search;
  }
  return nullptr;
}

void Searcher::finish_cancels_accepting(const wire::Arrival& arrival) {
  finish_cancels([&](const Entry&, Position position) {
    const PostedReceive& receive = position.receive();
    return position.queues->context == arrival.context && receive.mode == wire::ReceiveMode::take &&
           receive.pattern.accepts(arrival.ticket.source, arrival.tag);
  });
}

void Searcher::finish_cancels_of_takes() {
  finish_cancels([](const Entry&, Position position) {
    return position.receive().mode == wire::ReceiveMode::take;
  });
}

}  // namespace orrery::core
