#include "faults/checker/history.hpp"

#include <algorithm>
#include <ranges>

namespace orrery::faults {
namespace {

/// Two cuts with less than this between them may count as one.
constexpr Time least_respite = 500 * millisecond;
/// From docs/api.md: a rank ends an agent that has been silent for this long.
Time longest_agent_pause() {
  return (harmless_silence + error_deadline) / 2;
}

}  // namespace

Life::Life(const Header& the_header, std::span<const Entry> all)
    : header(the_header), entries(all) {
  while (!entries.empty() && entries.back().kind == Kind::none) {
    entries = entries.first(entries.size() - 1);
  }
  for (const Entry& entry : entries) {
    if (entry.state != State::finished && entry.kind == Kind::event) continue;
    switch (entry.kind) {
      case Kind::leave: leave = &entry; break;
      case Kind::compute:
        if (entry.finished - entry.posted > harmless_silence) long_computes.push_back(&entry);
        break;
      case Kind::withdraw: withdrawals_[entry.subject] = &entry; break;
      case Kind::acknowledge:
      case Kind::give_up: add_answer(entry); break;
      case Kind::event: {
        auto& notices = notices_by_peer[entry.peer];
        if (notices.emplace_back(Notice{&entry}).change() == PeerChange::lost) break;
        for (Notice& notice : notices) {
          if (notice.peer_return == nullptr) notice.peer_return = &entry;
        }
        break;
      }
      default: break;
    }
  }
}

void Life::add_answer(const Entry& answer) {
  if (answer.state != State::finished) return;
  for (Notice& notice : notices_by_peer[answer.peer]) {
    if (notice.event == &entries[answer.subject]) notice.answer = &answer;
    if (notice.peer_return == &entries[answer.subject]) notice.return_answer = &answer;
  }
}

Time Life::pending_until(const Entry& entry) const {
  return entry.state == State::unfinished ? std::max(entry.posted, header.last_look)
                                          : entry.still_unfinished;
}

std::span<const Notice> Life::notices(Rank peer) const {
  const auto found = notices_by_peer.find(peer);
  return found == notices_by_peer.end() ? std::span<const Notice>() : found->second;
}

bool Life::knew_lost(Rank peer, Time time) const {
  return std::ranges::any_of(notices(peer), [&](const Notice& notice) {
    return notice.event->finished < time &&
           (notice.return_answer == nullptr || time < notice.return_answer->posted);
  });
}

const Entry* Life::answer_between(Rank peer, Time from, Time to) const {
  for (const Notice& notice : std::views::reverse(notices(peer))) {
    if (notice.answer && notice.answer->finished >= from && notice.answer->posted <= to) {
      return notice.answer;
    }
  }
  return nullptr;
}

bool Life::gave_up_between(Rank peer, Time from, Time to) const {
  return std::ranges::any_of(notices(peer), [&](const Notice& notice) {
    return notice.answer && notice.answer->kind == Kind::give_up &&
           notice.answer->finished > from && notice.answer->posted < to;
  });
}

const Entry* Life::withdrawal_of(Name name) const {
  const auto found = withdrawals_.find(name);
  return found == withdrawals_.end() ? nullptr : found->second;
}

Weather::Weather(std::vector<const Fault*> the_faults) : faults(std::move(the_faults)) {
  using Silence = std::tuple<Time, Time, bool>;
  std::vector<Silence> parts;
  Time last_cut_end = -never;
  for (const Fault* fault : faults) {
    if (!fault->silences()) continue;
    parts.emplace_back(fault->start, fault->end, fault->kills());
    if (!fault->cuts()) continue;
    if (fault->start > last_cut_end && fault->start < last_cut_end + least_respite) {
      parts.emplace_back(last_cut_end, fault->start, false);
    }
    last_cut_end = std::max(last_cut_end, fault->end);
  }
  std::ranges::sort(parts);
  std::vector<Silence> silences;
  for (const auto& [start, end, deadly] : parts) {
    if (silences.empty() || start > std::get<1>(silences.back())) {
      silences.emplace_back(start, end, deadly);
    }
    std::get<1>(silences.back()) = std::max(std::get<1>(silences.back()), end);
    std::get<2>(silences.back()) |= deadly;
  }
  for (const auto& [start, end, deadly] : silences) {
    if (deadly || end - start > harmless_silence) severe_.emplace_back(start, end);
  }
}

Time Weather::severe_since(Time from, Time to) const {
  for (const auto& [start, end] : severe_) {
    if (start <= to && end >= from) return start;
  }
  return never;
}

Time Weather::clear_since(Time time) const {
  Time end = 0;
  for (const Fault* fault : faults) {
    if (fault->start <= time) end = std::max(end, fault->end);
  }
  return end;
}

History::History(std::vector<Life> the_lives, std::vector<Fault> the_faults,
                 Tolerances the_tolerances)
    : lives(std::move(the_lives)), faults(std::move(the_faults)), tolerances(the_tolerances) {
  std::ranges::sort(lives, {},
                    [](const Life& life) { return std::pair(life.rank(), life.start()); });
  for (const Life& life : lives) {
    origin_ = std::min(origin_, life.start());
    size = std::max(size, life.header.size);
    ranks_per_machine = std::max(ranks_per_machine, life.header.ranks_per_machine);
  }
  for (const Fault& fault : faults) {
    if (fault.woken != never) add_exiles(fault);
  }
}

void History::add_exiles(const Fault& replacement) {
  Exile exile{&replacement, replacement, replacement, replacement};
  exile.pause.what = What::stop_machine;
  exile.pause.end = replacement.woken;
  exile.cut.what = exile.doubt.what = What::cut;
  exile.cut.end = exile.doubt.end = never;
  // One that wakes early may deal with peers that have yet to hear of its successor.
  exile.cut.margin = replacement.end - replacement.start + error_deadline;
  exile.doubt.margin = never / 2;
  for (const Life& life : lives) {
    if (replacement.aims_at(place(life.rank())) && life.start() < replacement.start &&
        life.header.last_look > replacement.start - error_deadline) {
      exiles_.emplace(&life, exile);
    }
  }
}

const Exile* History::exile_of(const Life& life) const {
  const auto found = exiles_.find(&life);
  return found == exiles_.end() ? nullptr : &found->second;
}

bool History::are_rivals(const Life& one, const Life& other) const {
  const auto is_replaced_by = [&](const Life& old, const Life& young) {
    const Exile* exile = exile_of(old);
    return exile != nullptr && exile->replacement->aims_at(place(young.rank())) &&
           young.start() > exile->replacement->start;
  };
  return is_replaced_by(one, other) || is_replaced_by(other, one);
}

std::span<const Life> History::lives_of(int rank) const {
  const auto found = std::ranges::equal_range(lives, rank, {}, &Life::rank);
  return {found.begin(), found.end()};
}

Located History::find(Rank rank, Name name) const {
  for (const Life& life : lives_of(rank.value)) {
    if (life.header.life == life_of(name) && position_of(name) < life.entries.size()) {
      return {&life, &life.entries[position_of(name)]};
    }
  }
  return {};
}

bool History::may_lack_records(int rank) const {
  return tolerances.lost_records && std::ranges::any_of(faults, [&](const Fault& fault) {
           return fault.what == What::kill_machine && fault.woken == never &&
                  fault.aims_at(place(rank));
         });
}

bool History::has_left(Rank rank, Time by) const {
  bool left = false;
  for (const Life& life : lives_of(rank.value)) {
    if (life.start() + tolerances.reunion < by) left = false;
    left |= life.leave != nullptr && life.leave->posted <= by + tolerances.skew;
  }
  return left;
}

const Weather& History::between(const Life& life, Rank peer) const {
  const std::uint64_t pair = name_of(&life - lives.data(), peer.value);
  if (const auto found = weather_.find(pair); found != weather_.end()) return found->second;
  std::vector<const Fault*> relevant;
  const auto consider = [&](const Fault& fault) {
    if (fault.comes_between(place(life.rank()), place(peer.value))) relevant.push_back(&fault);
  };
  const Exile* exile = exile_of(life);
  for (const Fault& fault : faults) {
    if (exile == nullptr || &fault < exile->replacement) consider(fault);
  }
  if (exile != nullptr) {
    const bool may_meet_a_zombie =
        std::ranges::any_of(lives_of(peer.value), [&](const Life& other) {
          return exile_of(other) != nullptr && other.start() < life.header.last_look &&
                 other.header.last_look > exile->pause.end;
        });
    consider(exile->pause);
    consider(may_meet_a_zombie ? exile->doubt : exile->cut);
  }
  return weather_.emplace(pair, Weather(std::move(relevant))).first->second;
}

/// From each loss that `life` was told of, or from the fault behind a return, until it acknowledged
/// the return.
void History::add_unacknowledged(const Life& life, Rank peer, std::vector<Span>& spans) const {
  for (const Notice& notice : life.notices(peer)) {
    if (notice.event->cause == Cause::peer_left && notice.change() == PeerChange::lost) continue;
    Time start = notice.event->still_unfinished;
    for (const Fault* fault : between(life, peer).faults) {
      if (fault->is_severe() && fault->start <= notice.event->finished) start = fault->start;
    }
    const Time end = notice.return_answer ? notice.return_answer->finished : life.header.last_look;
    spans.push_back({start - tolerances.skew, end + tolerances.skew});
  }
}

const Outages& History::outages(const Life& life, Rank peer) const {
  const std::uint64_t pair = name_of(&life - lives.data(), peer.value);
  if (const auto found = outages_.find(pair); found != outages_.end()) return found->second;
  std::vector<Span> spans = outages_of(between(life, peer).faults, tolerances.skew);
  add_unacknowledged(life, peer, spans);
  for (const Life& other : lives_of(peer.value)) {
    if (exile_of(other) == nullptr) add_unacknowledged(other, life.header.rank, spans);
  }
  return outages_.emplace(pair, Outages(std::move(spans))).first->second;
}

Time History::deadline(const Life& life, Time from) const {
  Time due = from + error_deadline;
  for (const Fault* fault : between(life, life.header.rank).faults) {
    if (!fault->pauses(place(life.rank())) || fault->start > due) continue;
    const Time limit =
        fault->what == What::stop_agent ? fault->start + longest_agent_pause() : never;
    due = std::max(due, std::min(fault->end, limit) + waking_time + tolerances.skew);
  }
  return due;
}

}  // namespace orrery::faults
