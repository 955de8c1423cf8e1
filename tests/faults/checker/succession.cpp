#include <algorithm>

#include "faults/checker/checks.hpp"
#include "faults/checker/leaves.hpp"

namespace orrery::faults {
namespace {

/// The process of `rank` that joined as `incarnation`, if any.
const Life* joined_as(const History& history, Rank rank, Incarnation incarnation) {
  for (const Life& life : history.lives_of(rank.value)) {
    if (!life.entries.empty() && life.entries.front().own == incarnation) return &life;
  }
  return nullptr;
}

/// The event that first told `witness` of a later process than `old` in that rank.
const Entry* news_of_successor(const History& history, const Life& witness, const Life& old) {
  for (const Notice& notice : witness.notices(old.header.rank)) {
    if (notice.change() != PeerChange::restarted) continue;
    const Life* successor = joined_as(history, old.header.rank, notice.event->incarnation);
    if (successor != nullptr && successor > &old) return notice.event;
  }
  return nullptr;
}

/// The process at the other end of a delivery or of a return.
const Life* counterpart(const History& history, const Entry& entry) {
  if (is_delivery(entry)) return history.find(entry.reported_peer, entry.value).life;
  if (entry.kind != Kind::event || static_cast<PeerChange>(entry.tag) == PeerChange::lost) {
    return nullptr;
  }
  return joined_as(history, entry.peer, entry.incarnation);
}

void check_witness(const History& history, Located seen, Verdict& verdict) {
  const Life* old = counterpart(history, *seen.entry);
  if (old == nullptr) return;
  const Entry* news = news_of_successor(history, *seen.life, *old);
  if (news != nullptr && is_delivery(*seen.entry)) {
    const Located send = history.find(seen.entry->reported_peer, seen.entry->value);
    if (news_of_clean_succession(history, *seen.life, send) != nullptr) return;
  }
  if (news != nullptr && (news->finished < seen.entry->still_unfinished ||
                          (seen.entry->kind == Kind::event && news < seen.entry))) {
    verdict.violation("zombie", "a process was heard from after its successor",
                      {{seen.life, news}, seen});
  }
}

void check_success(const History& history, Located operation, Verdict& verdict) {
  const auto [life, entry] = operation;
  if (!entry->succeeded() || !needs_peer(*entry) || entry->kind == Kind::receive) return;
  const Life* target = joined_as(history, entry->peer, entry->incarnation);
  const Entry* news = target == nullptr ? nullptr : news_of_successor(history, *target, *life);
  if (news != nullptr && news->finished + history.tolerances.skew < entry->posted) {
    verdict.violation("zombie", "it reached a peer that knew of its successor",
                      {{target, news}, operation});
  }
}

/// A zombie is cut off from a peer at the latest when that peer is told of its successor.
void check_deadline(const History& history, Located operation, Verdict& verdict) {
  const auto [life, entry] = operation;
  if (!needs_peer(*entry) || history.exile_of(*life) == nullptr) return;
  const Life* target = joined_as(history, entry->peer, entry->addressed);
  const Entry* news = target == nullptr ? nullptr : news_of_successor(history, *target, *life);
  if (news == nullptr) return;
  const Time from = std::max(entry->posted, news->finished + history.tolerances.skew);
  if (life->pending_until(*entry) > history.deadline(*life, from)) {
    verdict.violation("deadline", "unfinished 5 s after its peer knew of its successor",
                      {{target, news}, operation});
  }
}

}  // namespace

void check_succession(const History& history, Verdict& verdict) {
  for (const Life& life : history.lives) {
    for (const Entry& entry : life.entries) {
      check_witness(history, {&life, &entry}, verdict);
      check_success(history, {&life, &entry}, verdict);
      check_deadline(history, {&life, &entry}, verdict);
    }
  }
}

}  // namespace orrery::faults
