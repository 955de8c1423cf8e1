// The planner's part in keeping work off slow machines.
#pragma once

#include "team/protocol/placement.hpp"
#include "team/protocol/planner.hpp"

namespace orrery::team {

/// Keeps the machines that lose much more of their time than the typical one.
std::map<int, double> much_above_typical(std::map<int, double> losses);

/// The processes that the successor of `view` gives a slot only if it must, the slowest last. For
/// the first view, they are those of the machines that have done badly in their trials.
std::vector<Rank> slow_among(const View& view, const Promises& promises, const Shape& shape);

/// Gives the slots of each machine that a promise calls slow to one that it calls sound, if that
/// has the spares and the room for them all. One comes first whose rack has no other copy of the
/// shards that it would hold.
std::vector<Relief> relieve(const View& view, std::span<Location> owners,
                            std::span<Location> spares, const Promises& promises);

/// The holders of `view`, with each relieved process and its stand-in in each other's places, so
/// that no other shard moves. Nothing unless those are the `owners`, with that spread of copies.
std::optional<std::vector<std::vector<Rank>>> exchange_holders(const View& view,
                                                               std::span<const Relief> reliefs,
                                                               std::span<const Location> owners,
                                                               std::span<const Location> spares,
                                                               Spread spread);

}  // namespace orrery::team
