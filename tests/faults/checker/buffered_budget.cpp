// The budget for buffer-only sends: a silent peer leaves the others a share, and a lost one holds
// none.
#include <algorithm>
#include <map>
#include <unordered_map>

#include "faults/checker/checks.hpp"

namespace orrery::faults {
namespace {

/// No send may be refused while all copies together are within this fraction of the budget. The
/// documents say seven eighths, but the client can't see exactly when a copy is freed.
constexpr std::uint64_t open_fraction = 4;
constexpr std::uint64_t least_charge = 64;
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

/// What one of `holders` peers is sure to get by the rule in docs/memory.md. The worst case is that
/// each of the others, one after another, has taken all that it may.
std::uint64_t least_share(std::uint64_t budget, std::uint64_t holders) {
  return budget / (4 * holders * (holders + 1));
}

/// Follows the copies that one process's library may still be holding.
class Copies {
 public:
  Copies(const History& history, const Life& life, const Deliveries& deliveries)
      : history_(history), life_(life), deliveries_(deliveries) {}

  void add(const Entry& send) {
    Copy& copy = held_.emplace_back(Copy{&send});
    if (const auto delivery = deliveries_.find(&send); delivery != deliveries_.end()) {
      copy.acknowledged = delivery->second + acknowledgement_lag;
    }
    for (const Notice& notice : life_.notices(send.peer)) {
      if (notice.change() == PeerChange::lost && notice.event->still_unfinished > send.finished) {
        copy.freed = std::min(copy.freed, notice.event->finished + acknowledgement_lag);
      }
    }
  }

  void release_by(const Entry& flush) {
    for (Copy& copy : held_) {
      if (copy.send->finished < flush.posted) copy.freed = std::min(copy.freed, flush.finished);
    }
    std::erase_if(held_, [&](const Copy& copy) { return copy.freed < flush.posted; });
  }

  /// Why `refusal` should have been accepted, or null.
  [[nodiscard]] const char* objection_to(const Entry& refusal) const {
    std::uint64_t total = charge(refusal);
    std::map<Rank, std::uint64_t> by_peer{{refusal.peer, total}};
    std::uint64_t longest = 0;
    for (const Copy& copy : held_) {
      if (!may_be_held(copy, refusal)) continue;
      by_peer[copy.send->peer] += charge(*copy.send);
      total += charge(*copy.send);
      longest = std::max(longest, charge(*copy.send));
    }
    // Only a single long message can make a share run past the end of the budget.
    if (longest > refusal.subject - refusal.subject / 8 && total > refusal.subject) return nullptr;
    if (total < refusal.subject / open_fraction) return "try_again, with most of the budget free";
    if (by_peer[refusal.peer] < least_share(refusal.subject, by_peer.size())) {
      return "try_again for a peer that held less than its share";
    }
    return nullptr;
  }

 private:
  struct Copy {
    const Entry* send;
    /// By a flush that succeeded, or by the report of its peer's loss.
    Time freed = never;
    /// It is freed then too, unless an outage holds the acknowledgement up.
    Time acknowledged = never;
  };

  static std::uint64_t charge(const Entry& send) {
    return std::max<std::uint64_t>(send.length, least_charge);
  }

  [[nodiscard]] bool may_be_held(const Copy& copy, const Entry& during) const {
    return copy.freed >= during.posted &&
           (copy.acknowledged >= during.posted ||
            history_.outages(life_, copy.send->peer).next_start(during.posted) <=
                copy.acknowledged);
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
      if (const char* objection = is_refusal(entry) ? copies.objection_to(entry) : nullptr) {
        verdict.violation("starved", objection, {{&life, &entry}});
      }
    }
  }
}

}  // namespace orrery::faults
