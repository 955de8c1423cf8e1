// How much memory a process gives to checkpoints, if its plan doesn't say.
#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>

#include "base/control_groups.hpp"
#include "team/shard_store.hpp"

namespace orrery::team {

/// An equal share of half of the memory that the machine and this process's control groups allow,
/// but no more than shards can take of an arena of that size. Only tests give a `root`.
inline std::uint64_t default_budget(int ranks_on_machine, std::uint64_t arena_bytes,
                                    const std::filesystem::path& root = "/") {
  return std::min(usable_memory(root) / 2 / ranks_on_machine, ShardStore::room_in(arena_bytes));
}

}  // namespace orrery::team
