// Tells a program that always crashes from a bad machine, and from ranks that are killed.
//
// A fault of the program follows its slot, and that of a machine stays with the machine. So a slot
// whose process has died goes to the soundest machine that has a spare, and only a slot that keeps
// dying all the same ends the team. A new checkpoint clears the record.
#pragma once

#include "team/protocol/planner.hpp"

namespace orrery::team {

/// The record for a successor of `view` that starts from `base`.
Deaths record_deaths(const View& view, const Promises& promises, CheckpointId base);

/// Whether the deaths show that the program itself can't get to its next checkpoint.
bool keeps_crashing(const Deaths& deaths);

/// What the record holds against a process. Less is sounder.
struct Blame {
  Toll machine;
  Toll rank;
  friend auto operator<=>(Blame, Blame) = default;
};

/// Has an entry for each promise.
std::map<Rank, Blame> blame_among(const Promises& promises, const Deaths& deaths);

}  // namespace orrery::team
