#include <fmt/format.h>

#include <algorithm>

#include "faults/checker/checks.hpp"
#include "faults/checker/leaves.hpp"

namespace orrery::faults {
namespace {

bool surely_cut_off(const History& history, const Entry& entry, const Fault& fault) {
  const Time margin = fault.margin + history.tolerances.skew;
  const bool total =
      fault.cuts() || fault.what == What::kill_machine || fault.what == What::stop_machine;
  const Time onset = std::max(fault.margin, fault.onset) + history.tolerances.skew;
  return total && entry.posted > fault.start + onset && entry.finished < fault.end - margin;
}

/// Such a message may be received whether or not the leaver's successor has been acknowledged.
bool is_from_a_replaced_leaver(const History& history, Located receive) {
  if (!is_delivery(*receive.entry)) return false;
  const Located send = history.find(receive.entry->peer, receive.entry->value);
  const Entry* news = news_of_clean_succession(history, *receive.life, send);
  return news != nullptr && news->still_unfinished <= receive.entry->finished;
}

void check_request(const History& history, Located request, Verdict& verdict) {
  const auto [life, entry] = request;
  const Weather& weather = history.between(*life, entry->peer);
  if (entry->succeeded() && life->knew_lost(entry->peer, entry->posted) &&
      !is_from_a_replaced_leaver(history, request)) {
    verdict.violation("while-lost", "it succeeded before the peer's return was acknowledged",
                      {request});
  }
  for (const Fault* fault : weather.faults) {
    if (is_overdue(history, request, entry->peer, *fault)) {
      verdict.violation("deadline", fmt::format("unfinished 5 s after {}", name(fault->what)),
                        {request});
    }
    if (entry->succeeded() && entry->kind != Kind::receive &&
        surely_cut_off(history, *entry, *fault)) {
      verdict.violation("false-success", fmt::format("it succeeded during {}", name(fault->what)),
                        {request});
    }
  }
  if (entry->succeeded() && differ(entry->addressed, entry->incarnation)) {
    verdict.violation("incarnation", "it went to a successor that wasn't acknowledged", {request});
  }
  if (reports_a_loss(*entry)) {
    time_error(history, request, weather.severe_since(entry->posted, entry->finished), verdict);
  }
}

/// Whether `life` had acknowledged that loss of `member`, or an earlier one that had not ended.
bool had_acknowledged(const Life& life, Rank member, const Fault& fault, Time by) {
  return life.answer_between(member, fault.start, by) != nullptr ||
         life.knew_lost(member, fault.start);
}

/// Whether `leaver` had left before the fault, as far as `life` is concerned. Either its leave had
/// returned and must have been heard there, or it had begun and word of it came in time.
bool had_left(const History& history, const Life& life, const Life& leaver, const Fault& fault) {
  const Time skew = history.tolerances.skew;
  const Entry* leave = leaver.leave;
  if (leave == nullptr || leave->posted > fault.start + skew) return false;
  const auto tells_of_it = [&](const Entry& entry) {
    return entry.cause == Cause::peer_left && entry.peer == leaver.header.rank &&
           entry.finished + skew >= leave->posted && entry.finished <= fault.start + error_deadline;
  };
  return (must_know_of_leave(history, life, leaver) && leave->finished <= fault.start + skew) ||
         std::ranges::any_of(life.entries, tells_of_it);
}

/// Whether `member` had left before the fault, with no successor that `life` knew or should know.
bool left_cleanly(const History& history, const Life& life, Rank member, const Fault& fault) {
  if (!history.has_left(member, fault.start)) return false;
  return std::ranges::any_of(history.lives_of(member.value), [&](const Life& leaver) {
    if (!had_left(history, life, leaver, fault)) return false;
    const Entry* news = first_restart_after(history, life, leaver);
    return news == nullptr || news->finished > fault.start;
  });
}

template <typename Action>
void for_each_target(const History& history, const Fault& fault, Action action) {
  const int each = fault.targets_ranks() ? 1 : history.ranks_per_machine;
  for (const int target : fault.targets) {
    for (int rank = target * each; rank < (target + 1) * each; ++rank) action(Rank{rank});
  }
}

/// From the first fault that owed the error, and else from the last that allowed it. A cut between
/// two machines is timed by the operations that name the peer, not here.
void time_wildcard_error(const History& history, Located error, Verdict& verdict) {
  const auto [life, entry] = error;
  const Rank member = entry->reported_peer.value < 0 ? life->header.rank : entry->reported_peer;
  const Fault* cause = nullptr;
  for (const Fault* fault : history.between(*life, member).faults) {
    if (fault->start > entry->finished || !fault->is_severe()) continue;
    cause = fault;
    const bool in_force = fault->end >= (fault->kills() ? entry->posted : entry->still_unfinished);
    if (in_force && fault->isolates() && fault->aims_at(history.place(member.value)) &&
        !had_acknowledged(*life, member, *fault, entry->posted)) {
      break;
    }
  }
  if (cause != nullptr && cause->isolates() && cause->aims_at(history.place(member.value))) {
    time_error(history, error, cause->start, verdict);
  }
}

/// At the ends of any cut, the 5 s run from the first operation that meets it.
void check_wildcard_at_a_cut(const History& history, Located wildcard, const Fault& cut,
                             Verdict& verdict) {
  const auto [life, entry] = wildcard;
  if (!is_overdue(history, wildcard, no_rank, cut)) return;
  for (const Entry& operation : life->entries) {
    if (!needs_peer(operation) || life->pending_until(operation) < cut.start + cut.margin ||
        !cut.comes_between(history.place(life->rank()), history.place(operation.peer.value)) ||
        had_acknowledged(*life, operation.peer, cut, entry->posted)) {
      continue;
    }
    Fault met = cut;
    met.start = std::max(cut.start, operation.posted - cut.margin);
    if (is_overdue(history, wildcard, operation.peer, met)) {
      verdict.violation("wildcard", "waiting 5 s after an operation met a cut",
                        {wildcard, {life, &operation}});
    }
    return;
  }
}

/// A wildcard receive in the lane in which nothing is sent.
void check_wildcard(const History& history, Located wildcard, Verdict& verdict) {
  const auto [life, entry] = wildcard;
  const Time pending = life->pending_until(*entry);
  if (reports_a_loss(*entry)) time_wildcard_error(history, wildcard, verdict);
  if (pending - entry->posted < history.tolerances.stall) return;
  for (const Fault& fault : history.faults) {
    if (fault.cuts()) check_wildcard_at_a_cut(history, wildcard, fault, verdict);
    if (!fault.isolates() || fault.aims_at(history.place(life->rank()))) continue;
    for_each_target(history, fault, [&, life = life, entry = entry](Rank member) {
      if (is_overdue(history, wildcard, member, fault) &&
          !left_cleanly(history, *life, member, fault) &&
          !had_acknowledged(*life, member, fault, entry->posted)) {
        verdict.violation(
            "wildcard",
            fmt::format("waiting 5 s after {} of rank {}", name(fault.what), member.value),
            {wildcard});
      }
    });
  }
  for (const auto& [member, notices] : life->notices_by_peer) {
    for (const Notice& notice : notices) {
      if (notice.change() != PeerChange::lost || notice.event->cause == Cause::peer_left ||
          (notice.answer && notice.answer->posted < entry->posted)) {
        continue;
      }
      const Time told = std::max(notice.event->finished, entry->posted);
      if (pending > history.deadline(*life, told)) {
        verdict.violation("wildcard", "it outlived the event of a loss",
                          {wildcard, {life, notice.event}});
      }
    }
  }
}

}  // namespace

bool has_stalled(const History& history, const Life& life, Rank peer, Time ready, Time pending) {
  const Time limit = history.tolerances.stall;
  if (pending <= ready + limit) return false;
  return history.outages(life, peer).longest_calm({ready, pending}) > limit;
}

bool is_overdue(const History& history, Located operation, Rank peer, const Fault& fault) {
  const auto [life, entry] = operation;
  const Time pending = life->pending_until(*entry);
  const Time from = std::max(entry->posted, fault.start + fault.margin + history.tolerances.skew);
  if (!fault.silences() || pending <= from + error_deadline) return false;
  if (pending <= history.deadline(*life, from)) return false;
  if (!fault.kills()) return fault.end - fault.margin >= from + error_deadline;
  // The dead stay dead: what counts is whether it was the dead incarnation that was addressed.
  if (entry->posted < fault.end) return true;
  return peer != life->header.rank && life->start() < fault.start &&
         life->answer_between(peer, fault.start, entry->posted) == nullptr;
}

void time_error(const History& history, Located error, Time fault_start, Verdict& verdict) {
  const Entry& entry = *error.entry;
  const Time from = fault_start == never ? entry.posted : std::max(entry.posted, fault_start);
  const Time seen = entry.after_computing ? entry.still_unfinished : entry.finished;
  const Time extension = history.deadline(*error.life, from) - (from + error_deadline);
  // An error that waited for its own machine to wake says nothing of how soon losses are noticed.
  if (extension > 0 && seen - from <= error_deadline + extension) return;
  verdict.error_took(seen - from - extension, error);
}

void check_deadlines(const History& history, Verdict& verdict) {
  for (const Life& life : history.lives) {
    for (const Entry& entry : life.entries) {
      if (needs_peer(entry)) check_request(history, {&life, &entry}, verdict);
      if (entry.lane == Lane::silence) check_wildcard(history, {&life, &entry}, verdict);
    }
  }
}

}  // namespace orrery::faults
