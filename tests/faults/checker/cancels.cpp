// Cancels, dropped handles and withdrawals, none of which may wait for another rank.
#include <algorithm>

#include "faults/checker/checks.hpp"

namespace orrery::faults {
namespace {

/// All outages but the stops and deaths of other ranks.
Outages excuses_of(const History& history, const Life& life) {
  std::vector<const Fault*> faults;
  for (const Fault& fault : history.faults) {
    if (!fault.targets_ranks() || fault.aims_at(history.place(life.rank()))) {
      faults.push_back(&fault);
    }
  }
  return Outages(outages_of(faults, history.tolerances.skew));
}

/// A cancel lasts until its request has ended, unless that ended in some other way.
Time pending_until(const Life& life, const Entry& call, const Entry* request) {
  const bool cancelled = request != nullptr && request->cause == Cause::cancelled &&
                         (life.leave == nullptr || request->finished < life.leave->posted);
  return std::max(life.pending_until(call), cancelled ? request->still_unfinished : 0);
}

}  // namespace

void check_cancels(const History& history, Verdict& verdict) {
  for (const Life& life : history.lives) {
    const Outages excuses = excuses_of(history, life);
    for (const Entry& call : life.entries) {
      if (call.kind != Kind::cancel && call.kind != Kind::withdraw) continue;
      const Entry* request = call.kind == Kind::cancel ? &life.entries[call.subject] : nullptr;
      const Span span{call.posted, pending_until(life, call, request)};
      if (excuses.longest_calm(span) > history.tolerances.stall) {
        verdict.violation("cancel", "it waited, though no agent or link was at fault",
                          {{&life, &call}, {&life, request}});
      }
    }
  }
}

}  // namespace orrery::faults
