// Chooses which processes keep the copies of each slot's shards.
//
// The machines that compute are divided into copysets of `copies` machines in different racks, and
// a set keeps all copies of its own shards. A shard is then lost only if a whole set is, which is
// far less likely than with copies placed at random. A machine whose set has too few racks borrows
// holders from outside it, and from machines without slots if it must. Where the machines are too
// few, the remaining copies go into other processes of those that there are.
//
// A budget is reckoned for `copies` slots in each process. Where machines differ in size, copies
// leave their set until no process has more, or until the busiest has as few as the spread allows.
#pragma once

#include <span>

#include "team/protocol/view.hpp"

namespace orrery::team {

struct Location {
  Rank rank;
  std::int32_t machine = 0;
  std::int32_t rack = 0;
};

/// How many of each must fail for all the copies of a shard to be lost. Greater is safer.
struct Spread {
  std::size_t racks = 0;
  std::size_t machines = 0;
  std::size_t processes = 0;
  friend auto operator<=>(Spread, Spread) = default;
};

/// The widest that so many copies can have among these processes.
Spread spread_among(std::span<const Location> processes, std::uint32_t copies);

/// Returns the holders of each slot, its owner first. Each slot's have the widest spread that the
/// owners and spares allow.
std::vector<std::vector<Rank>> place_copies(std::span<const Location> owners,
                                            std::span<const Location> spares, std::uint32_t copies);

}  // namespace orrery::team
