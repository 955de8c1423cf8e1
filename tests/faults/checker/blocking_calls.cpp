// Calls that block: flush, leave, withdrawal, and those that need only the rank's own agent.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "faults/checker/checks.hpp"

namespace orrery::faults {
namespace {

/// The peers that one call has to do with.
struct Involvement {
  /// It may be waiting for any of these.
  std::set<Rank> possible;
  /// It surely involves each of these in a fault that was in force by the time given.
  std::map<Rank, Time> certain;
};

bool is_blocking(const Entry& entry) {
  constexpr std::array kinds{Kind::leave,  Kind::send_buffered, Kind::flush,       Kind::probe,
                             Kind::expose, Kind::withdraw,      Kind::acknowledge, Kind::give_up};
  return std::ranges::count(kinds, entry.kind) > 0;
}

/// A flush may wait for any buffer-only send that no flush has vouched for. It can't have delivered
/// one that was made during an outage, unless an earlier flush has reported that loss already.
Involvement of_a_flush(const Life& life, const Entry& flush) {
  Involvement involvement;
  bool reported = false;
  Time vouched_until = 0;
  for (const Entry* entry = &flush; entry-- != life.entries.data();) {
    if (entry->kind == Kind::flush && entry->state == State::finished) {
      reported = true;
      if (entry->succeeded()) vouched_until = std::max(vouched_until, entry->posted);
    }
    if (entry->kind != Kind::send_buffered || !entry->succeeded()) continue;
    if (entry->finished < vouched_until) break;
    involvement.possible.insert(entry->peer);
    if (!reported && entry->finished < flush.posted) {
      involvement.certain.try_emplace(entry->peer, entry->posted);
    }
  }
  return involvement;
}

/// A leave waits for every linked machine. A message shortly before shows that there was a link.
Involvement of_a_leave(const History& history, const Life& life, const Entry& leave) {
  Involvement involvement;
  for (Rank rank{0}; rank.value < history.size; ++rank.value) involvement.possible.insert(rank);
  for (const Entry& entry : life.entries) {
    if (is_delivery(entry) && entry.finished > leave.posted - error_deadline) {
      involvement.certain[entry.reported_peer] = never;
    }
  }
  return involvement;
}

Involvement involvement_of(const History& history, const Life& life, const Entry& call) {
  Involvement involvement;
  if (call.kind == Kind::flush) involvement = of_a_flush(life, call);
  if (call.kind == Kind::leave) involvement = of_a_leave(history, life, call);
  if (call.kind == Kind::withdraw) involvement.possible.insert(call.peer);
  if (reports_a_loss(call) && call.reported_peer.value >= 0) {
    involvement.certain[call.reported_peer] = never;
  }
  involvement.possible.insert(life.header.rank);
  return involvement;
}

/// A fault of a peer that the call surely involves, and whose 5 s it outlived. No other fault
/// extends those. A stopped rank's machine still takes messages, so only an error involves it.
const Fault* outlived_fault(const History& history, Located call, const Involvement& involvement) {
  for (const auto& [peer, by] : involvement.certain) {
    for (const Fault* fault : history.between(*call.life, peer).faults) {
      const bool blamed = reports_a_loss(*call.entry) && call.entry->reported_peer == peer;
      if (fault->start + fault->margin < by && (blamed || fault->what != What::stop_rank) &&
          is_overdue(history, call, peer, *fault)) {
        return fault;
      }
    }
  }
  return nullptr;
}

/// What may have held the call up, in order. One that lasts must end the call, so its end is moot.
std::vector<Span> holdups(const History& history, Located call, const Involvement& involvement) {
  std::vector<Span> spans;
  for (const Rank peer : involvement.possible) {
    for (const Fault* fault : history.between(*call.life, peer).faults) {
      if (fault->what == What::reset) continue;
      const bool lasting = fault->silences() && fault->end - fault->start > error_deadline;
      spans.push_back({fault->start, lasting ? fault->start + fault->margin : fault->end});
    }
    if (call.entry->kind != Kind::flush) continue;
    // A large message waits for its receive, which a rank doesn't post while it computes.
    for (const Life& receiver : history.lives_of(peer.value)) {
      for (const Entry* compute : receiver.long_computes) {
        spans.push_back({compute->posted, compute->finished});
      }
    }
  }
  std::ranges::sort(spans, {}, &Span::start);
  return spans;
}

void check_call(const History& history, Located call, Verdict& verdict) {
  const Time pending = call.life->pending_until(*call.entry) - history.tolerances.skew;
  Time from = call.entry->posted;
  if (pending <= from + error_deadline) return;
  const Involvement involvement = involvement_of(history, *call.life, *call.entry);
  if (const Fault* fault = outlived_fault(history, call, involvement)) {
    return verdict.violation("blocked", fmt::format("blocked 5 s after {}", name(fault->what)),
                             {call});
  }
  // The contract sets no deadline between live peers, so this only tells a hang from a wait.
  // The client takes as long to post its receives under a shorter deadline as under the usual one.
  const Time further_wait = std::max<Time>(5 * second - error_deadline, 0);
  for (const Span holdup : holdups(history, call, involvement)) {
    if (holdup.start < history.deadline(*call.life, from)) from = std::max(from, holdup.end);
  }
  if (pending > history.deadline(*call.life, from) + further_wait) {
    verdict.violation("blocked", "blocked for 5 s, with nothing to wait for", {call});
  }
}

}  // namespace

void check_blocking_calls(const History& history, Verdict& verdict) {
  for (const Life& life : history.lives) {
    for (const Entry& entry : life.entries) {
      if (!is_blocking(entry)) continue;
      check_call(history, {&life, &entry}, verdict);
      if (!reports_a_loss(entry) || entry.reported_peer.value < 0) continue;
      const Weather& weather = history.between(life, entry.reported_peer);
      time_error(history, {&life, &entry}, weather.severe_since(entry.posted, entry.finished),
                 verdict);
    }
  }
}

}  // namespace orrery::faults
