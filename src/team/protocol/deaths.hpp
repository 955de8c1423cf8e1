// Tells a program that always crashes from a bad machine, and from ranks that are killed.
//
// A fault of the program follows its slot, and that of a machine stays with the machine. So a slot
// whose process has died goes to the soundest machine that has a spare, and only a slot that keeps
// dying all the same ends the team. A new checkpoint clears the record.
#pragma once

#include <algorithm>

#include "team/protocol/planner.hpp"

namespace orrery::team {

/// The record for a successor of `view` that starts from `base`.
inline Deaths record_deaths(const View& view, const Promises& promises, CheckpointId base) {
  Deaths deaths = base == view.base.id ? view.deaths : Deaths();
  for (Slot slot = 0; slot < view.holders.size(); ++slot) {
    const Rank owner = view.holders[slot].front();
    if (promises.contains(owner) && view.names(owner, promises.at(owner).token)) {
      if (slot < deaths.slots.size()) deaths.slots[slot].kills = 0;
      continue;
    }
    auto known = std::ranges::find(deaths.ranks, owner, &Casualty::rank);
    if (known == deaths.ranks.end()) known = deaths.ranks.insert(known, {.rank = owner});
    known->missing_from = slot;
  }
  for (Casualty& casualty : deaths.ranks) {
    if (!promises.contains(casualty.rank)) continue;
    const Promise& promise = promises.at(casualty.rank);
    const Slot slot = std::exchange(casualty.missing_from, no_slot);
    // Only a successor shows that a process has died, and was not just cut off.
    if (slot == no_slot || !promise.is_newcomer) continue;
    const auto kind = promise.follows_crash ? &Toll::crashes : &Toll::kills;
    if (slot >= deaths.slots.size()) deaths.slots.resize(slot + 1);
    ++(deaths.slots[slot].*kind);
    ++(casualty.toll.*kind);
    casualty.machine = promise.machine;
  }
  return deaths;
}

/// Whether the deaths show that the program itself can't get to its next checkpoint.
inline bool keeps_crashing(const Deaths& deaths) {
  return std::ranges::any_of(deaths.slots, [](Toll toll) {
    return toll.crashes >= crash_limit || toll.kills >= kill_limit;
  });
}

/// What the record holds against a process. Less is sounder.
struct Blame {
  Toll machine;
  Toll rank;
  friend auto operator<=>(Blame, Blame) = default;
};

/// Has an entry for each promise.
inline std::map<Rank, Blame> blame_among(const Promises& promises, const Deaths& deaths) {
  std::map<Rank, Blame> blame;
  std::map<std::int32_t, Toll> machines;
  for (const Casualty& casualty : deaths.ranks) {
    blame[casualty.rank].rank = casualty.toll;
    machines[casualty.machine].crashes += casualty.toll.crashes;
    machines[casualty.machine].kills += casualty.toll.kills;
  }
  for (const auto& [rank, promise] : promises) blame[rank].machine = machines[promise.machine];
  return blame;
}

}  // namespace orrery::team
