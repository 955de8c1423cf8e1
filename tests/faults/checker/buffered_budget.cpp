// The budget for buffer-only sends: a peer that is out of reach may not hold what the others need.
#include <algorithm>
#include <unordered_map>

#include "faults/checker/checks.hpp"

namespace orrery::faults {
namespace {

/// Sends to reachable peers must be able to use this fraction of the budget. The contract names no
/// figure, and this one leaves room for any fair division and for the copies' overhead.
constexpr std::uint64_t least_share = 4;
/// How long after its delivery a message may still be counted, until the acknowledgement is back.
constexpr Time acknowledgement_lag = 50 * millisecond;

using Deliveries = std::unordered_map<const Entry*, Time>;

Deliveries deliveries_of_buffered_sends(const History& history) {
  Deliveries deliveries;
  for (const Life& life : history.lives) {
    for (const Entry& entry : life.entries) {
      if (!is_delivery(entry)) continue;
      const Entry* send = history.find(entry.reported_peer, entry.value).entry;
      if (send != nullptr && send->kind == Kind::send_buffered) deliveries[send] = entry.finished;
    }
  }
  return deliveries;
}

bool is_refusal(const Entry& entry) {
  return entry.kind == Kind::send_buffered && entry.cause == Cause::try_again;
}

/// Follows the copies that one process's library may still be holding.
class Copies {
 public:
  Copies(const History& history, const Life& life, const Deliveries& deliveries)
      : history_(history), life_(life), deliveries_(deliveries) {}

  void add(const Entry& send) {
    const auto delivery = deliveries_.find(&send);
    held_.push_back(
        {&send, delivery == deliveries_.end() ? never : delivery->second + acknowledgement_lag});
  }

  void release_by(const Entry& flush) {
    for (Copy& copy : held_) {
      if (copy.send->finished < flush.posted) copy.until = std::min(copy.until, flush.finished);
    }
    forget(flush.posted);
  }

  /// Whether `refusal` can only be blamed on what was sent to peers that were out of reach.
  bool has_starved(const Entry& refusal) {
    if (!is_reachable(refusal.peer, refusal)) return false;
    forget(refusal.posted);
    std::uint64_t bytes = refusal.length;
    for (const Copy& copy : held_) {
      if (is_reachable(copy.send->peer, refusal)) bytes += copy.send->length;
    }
    return bytes < refusal.subject / least_share;
  }

 private:
  struct Copy {
    const Entry* send;
    Time until;
  };

  void forget(Time now) {
    std::erase_if(held_, [&](const Copy& copy) { return copy.until < now; });
  }

  [[nodiscard]] bool is_reachable(Rank peer, const Entry& during) const {
    return history_.outages(life_, peer).next_start(during.posted) > during.finished;
  }

  const History& history_;
  const Life& life_;
  const Deliveries& deliveries_;
  std::vector<Copy> held_;
};

}  // namespace

void check_buffered_budget(const History& history, Verdict& verdict) {
  const auto was_refused = [](const Life& life) {
    return std::ranges::any_of(life.entries, is_refusal);
  };
  if (std::ranges::none_of(history.lives, was_refused)) return;
  const Deliveries deliveries = deliveries_of_buffered_sends(history);
  for (const Life& life : history.lives) {
    Copies copies(history, life, deliveries);
    for (const Entry& entry : life.entries) {
      if (entry.kind == Kind::send_buffered && entry.succeeded()) copies.add(entry);
      if (entry.kind == Kind::flush && entry.succeeded()) copies.release_by(entry);
      if (is_refusal(entry) && copies.has_starved(entry)) {
        verdict.violation("starved", "try_again for a live peer, though live peers held little",
                          {{&life, &entry}});
      }
    }
  }
}

}  // namespace orrery::faults
