#include "team/default_budget.hpp"

#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "team/shard_store.hpp"

namespace orrery::team {
namespace {

std::uint64_t usable_memory(const std::filesystem::path& root) {
  std::uint64_t least = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE);
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const bool is_unified = line.starts_with("0::");
    if (!is_unified && line.find(":memory:") == std::string::npos) continue;
    std::filesystem::path folder = root / "sys/fs/cgroup" / (is_unified ? "" : "memory");
    const std::filesystem::path group = line.substr(line.find(':', line.find(':') + 1) + 1);
    for (const std::filesystem::path& part : group) {
      folder /= part.relative_path();
      std::ifstream file(folder / (is_unified ? "memory.max" : "memory.limit_in_bytes"));
      if (std::uint64_t limit = 0; file >> limit) least = std::min(least, limit);
    }
  }
  return least;
}

}  // namespace

std::uint64_t default_budget(int ranks_on_machine, std::uint64_t arena_bytes,
                             const std::filesystem::path& root) {
  return std::min(usable_memory(root) / 2 / ranks_on_machine, ShardStore::room_in(arena_bytes));
}

}  // namespace orrery::team
