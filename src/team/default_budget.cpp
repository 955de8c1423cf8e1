#include "team/default_budget.hpp"

#include <algorithm>

#include "base/control_groups.hpp"
#include "team/shard_store.hpp"

namespace orrery::team {

std::uint64_t default_budget(int ranks_on_machine, std::uint64_t arena_bytes,
                             const std::filesystem::path& root) {
  return std::min(usable_memory(root) / 2 / ranks_on_machine, ShardStore::room_in(arena_bytes));
}

}  // namespace orrery::team
