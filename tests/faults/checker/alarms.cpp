#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "faults/checker/checks.hpp"

namespace orrery::faults {
namespace {

/// How much later than an error its event may come.
constexpr Time event_lag = second;

/// Whether an event about `peer` accounts for an error of an operation in that time. A wildcard
/// must work again once the loss is acknowledged, and the others once the return is.
bool was_told(const Life& life, Rank peer, bool wildcard, Time from, Time to) {
  return std::ranges::any_of(life.notices(peer), [&](const Notice& notice) {
    const Entry* answer = wildcard ? notice.answer : notice.return_answer;
    return notice.event->still_unfinished <= to + event_lag &&
           (!answer || answer->finished >= from);
  });
}

/// `since` is the earliest time of which the operation can be reporting.
void check_loss(const History& history, Located error, Time since, Verdict& verdict) {
  const auto [life, entry] = error;
  const Time skew = history.tolerances.skew;
  const Rank peer = entry->peer.value >= 0 ? entry->peer : entry->reported_peer;
  if (entry->cause == Cause::agent_lost || entry->cause == Cause::self_stopped) {
    const bool excused =
        history.between(*life, life->header.rank).excuses(since - skew, entry->finished + skew);
    if (excused) return;
    if (peer.value < 0 || !was_told(*life, peer, false, since, entry->finished)) {
      verdict.violation("false-alarm", "nothing had happened to this rank or its agent", {error});
    }
  } else if (peer.value < 0) {
    verdict.violation("wildcard", "the error names no member", {error});
  } else if (!was_told(*life, peer, entry->peer == any_source && entry->value == 0, since,
                       entry->finished)) {
    const bool excused = history.between(*life, peer).excuses(since - skew, entry->finished + skew);
    if (!excused) {
      verdict.violation("false-alarm", "an error, though the peer was not lost", {error});
    } else if (life->header.last_look > entry->finished + event_lag) {
      verdict.violation("event", "an error, with no event that is unacknowledged", {error});
    }
  }
}

bool is_expected(const History& history, const Life& life, const Entry& entry) {
  const bool leaving = life.leave != nullptr && entry.finished >= life.leave->posted;
  const bool looks = entry.kind == Kind::receive || entry.kind == Kind::probe;
  switch (entry.cause) {
    case Cause::truncated: return entry.kind == Kind::receive;
    case Cause::message_withdrawn: return entry.kind == Kind::receive;
    case Cause::no_message: return looks && entry.length == 0;
    case Cause::envelope_limit: return entry.impatient && life.limits_envelopes();
    case Cause::try_again: return entry.kind == Kind::send_buffered;
    case Cause::cancelled: return entry.cancel_asked || leaving;
    case Cause::closed: return leaving;
    case Cause::bad_key: return is_access(entry);
    case Cause::out_of_bounds:
    case Cause::access_denied: return entry.kind == Kind::trespass;
    case Cause::peer_left:
      return !(entry.peer == any_source && entry.value == 0) &&
             history.has_left(entry.peer.value >= 0 ? entry.peer : entry.reported_peer,
                              entry.finished);
    default: return false;
  }
}

void check_errors(const History& history, const Life& life, Verdict& verdict) {
  Time last_flush = life.start();
  for (const Entry& entry : life.entries) {
    const bool flushes = entry.kind == Kind::flush || entry.kind == Kind::leave;
    const Time since = flushes ? std::exchange(last_flush, entry.posted) : entry.posted;
    if (!entry.failed() || entry.kind >= Kind::collective || entry.kind == Kind::join) continue;
    if (reports_a_loss(entry)) {
      check_loss(history, {&life, &entry}, since, verdict);
    } else if (!is_expected(history, life, entry)) {
      verdict.violation("cause", "nothing that the client did explains this", {{&life, &entry}});
    }
  }
}

/// A leave returns once the machines that it is linked with know of it, so no later fault makes
/// it a death there. A message shortly before shows that there was a link.
void check_loss_of_a_leaver(const History& history, Located loss, Verdict& verdict) {
  const Life& life = *loss.life;
  const Entry& event = *loss.entry;
  if (event.cause == Cause::peer_left ||
      history.between(life, life.header.rank).excuses(event.still_unfinished, event.finished)) {
    return;
  }
  for (const Life& leaver : history.lives_of(event.peer.value)) {
    const Entry* leave = leaver.leave;
    if (!leaver.has_announced_leave() || leave->own != event.incarnation) continue;
    if (event.finished + history.tolerances.skew < leave->posted) continue;
    const Time since = leave->posted - error_deadline;
    const bool disturbed =
        std::ranges::any_of(history.between(life, event.peer).faults, [&](const Fault* fault) {
          return fault->is_severe() && fault->end >= since &&
                 fault->start <= leave->finished + history.tolerances.skew;
        });
    const bool linked = std::ranges::any_of(life.entries, [&](const Entry& entry) {
      return is_delivery(entry) && entry.incarnation == leave->own && entry.finished > since;
    });
    if (linked && !disturbed) {
      verdict.violation("left", "a peer was lost whose leave had returned",
                        {{&leaver, leave}, loss});
    }
  }
}

void check_notice(const History& history, const Life& life, const Notice& notice,
                  Verdict& verdict) {
  const Entry& event = *notice.event;
  const Located located{&life, &event};
  const Time skew = history.tolerances.skew;
  const Weather& weather = history.between(life, event.peer);
  if (notice.change() != PeerChange::lost) {
    if (!weather.excuses(event.still_unfinished - history.tolerances.reunion,
                         event.finished + skew) &&
        !life.knew_lost(event.peer, event.finished)) {
      verdict.violation("false-alarm", "a peer came back that had not been away", {located});
    }
    return;
  }
  if (!weather.excuses(event.still_unfinished - skew, event.finished + skew)) {
    verdict.violation("false-alarm", "a peer was lost, with no fault that allows it", {located});
  }
  check_loss_of_a_leaver(history, located, verdict);
  const Time waited =
      notice.peer_return ? notice.peer_return->still_unfinished : life.header.last_look;
  const Time due =
      std::max(weather.clear_since(waited), event.finished) + history.tolerances.reunion;
  if (waited > due + skew && !history.has_left(event.peer, due)) {
    verdict.violation("return", "no event told of the peer's return",
                      {located, {&life, notice.peer_return}});
  }
}

/// The last kill of that rank's process in that time.
const Fault* kill_between(const History& history, int rank, Time from, Time to) {
  const Fault* last = nullptr;
  for (const Fault& fault : history.faults) {
    if (fault.kills() && fault.what != What::kill_agent && fault.aims_at(history.place(rank)) &&
        fault.start + (fault.what == What::fail_rank ? 0 : fault.margin) +
                history.tolerances.skew >=
            from &&
        fault.start - history.tolerances.skew <= to) {
      last = &fault;
    }
  }
  return last;
}

/// A rank that fails leaves first, so its peers may be told of no loss. They must still be told of
/// its successor.
void check_news_of_successor(const History& history, const Fault& failure, Verdict& verdict) {
  for (const Life& life : history.lives) {
    for (const int rank : failure.targets) {
      const Weather& weather = history.between(life, Rank{rank});
      const Time due = weather.clear_since(failure.end) + history.tolerances.reunion;
      const auto is_news = [&](const Notice& notice) {
        return notice.change() == PeerChange::restarted && notice.event->finished > failure.start &&
               notice.event->still_unfinished <= due;
      };
      if (life.rank() != rank && life.start() < failure.start && life.header.last_look > due &&
          std::ranges::none_of(life.notices(Rank{rank}), is_news)) {
        verdict.violation("return", fmt::format("no event told of rank {}'s successor", rank),
                          {{&life, &life.entries.front()}});
      }
    }
  }
}

void check_lives(const History& history, int rank, Verdict& verdict) {
  const auto lives = history.lives_of(rank);
  if (lives.empty() && !history.may_lack_records(rank)) {
    verdict.violation("life", fmt::format("rank {} left no record", rank), {});
  }
  std::set<Incarnation> incarnations;
  for (const Life& life : lives) {
    if (life.entries.empty()) continue;
    const Located join{&life, &life.entries.front()};
    if (join.entry->succeeded()) {
      if (!incarnations.empty() && join.entry->value == 0) {
        verdict.violation("life", "a successor was not told that it is one", {join});
      }
      if (!incarnations.insert(join.entry->own).second) {
        verdict.violation("incarnation", "two starts have the same one", {join});
      }
    }
    const bool last = &life == &lives.back();
    const Fault* kill =
        kill_between(history, rank, life.start(), last ? never : (&life)[1].start());
    const bool failed = kill != nullptr && kill->what == What::fail_rank;
    if (last && !failed && life.leave != nullptr && life.leave->state == State::finished) continue;
    const Located end{&life, &life.entries.back()};
    if (kill == nullptr) {
      verdict.violation("life", "it was not killed, yet it hung or died", {join, end});
    } else if (last && kill->end != never) {
      verdict.violation("life", "it was killed, and no successor started", {join, end});
    }
  }
}

}  // namespace

void check_alarms(const History& history, Verdict& verdict) {
  for (const Life& life : history.lives) {
    check_errors(history, life, verdict);
    for (const auto& [peer, notices] : life.notices_by_peer) {
      for (const Notice& notice : notices) check_notice(history, life, notice, verdict);
    }
  }
  for (int rank = 0; rank < history.size; ++rank) check_lives(history, rank, verdict);
  for (const Fault& fault : history.faults) {
    if (fault.what == What::fail_rank) check_news_of_successor(history, fault, verdict);
  }
}

}  // namespace orrery::faults
