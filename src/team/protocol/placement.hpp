// Chooses which processes keep the copies of each slot's shards.
//
// The machines that compute are divided into copysets of `copies` machines in different racks, and
// a set keeps all copies of its own shards. A shard is then lost only if a whole set is, which is
// far less likely than with copies placed at random. A machine whose set has too few racks borrows
// holders from outside it, and from machines without slots if it must.
#pragma once

#include <span>

#include "team/protocol/view.hpp"

namespace orrery::team {

struct Location {
  Rank rank;
  std::int32_t machine = 0;
  std::int32_t rack = 0;
};

/// Returns the holders of each slot, its owner first. They are on `copies` machines in as many
/// racks, or on all the machines and in all the racks that there are.
std::vector<std::vector<Rank>> place_copies(std::span<const Location> owners,
                                            std::span<const Location> spares, std::uint32_t copies);

}  // namespace orrery::team
