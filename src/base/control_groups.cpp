#include "base/control_groups.hpp"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <vector>

#include "base/classic_text.hpp"

namespace orrery {
namespace {

using std::filesystem::path;

/// It shows the hierarchy from the group `top` down.
struct Mount {
  path top;
  path place;
};

bool lists(const std::string& names, const std::string& name) {
  return ("," + names + ",").find("," + name + ",") != std::string::npos;
}

/// Those of a controller of version 1, or for an empty name those of version 2. A line reads
/// "ID PARENT DEVICE TOP PLACE OPTIONS... - TYPE SOURCE CONTROLLERS".
std::vector<Mount> mounts_of(const std::string& controller, const path& root) {
  std::vector<Mount> mounts{{"/", "/sys/fs/cgroup/" + controller}};
  std::ifstream file(root / "proc/self/mountinfo");
  for (std::string line; std::getline(file, line);) {
    if (line.find(" - cgroup") == std::string::npos) continue;
    std::istringstream fields = classic_stream(line);
    std::string word;
    std::string type;
    Mount mount;
    fields >> word >> word >> word >> mount.top >> mount.place;
    while (fields >> word && word != "-") continue;
    fields >> type >> word >> word;
    if (controller.empty() ? type == "cgroup2" : lists(word, controller)) mounts.push_back(mount);
  }
  return mounts;
}

/// The folders of the groups above this process's, and of that. A line reads
/// "ID:CONTROLLERS:GROUP".
std::vector<path> folders_of(const std::string& controller, const path& root) {
  std::vector<path> folders;
  std::ifstream file(root / "proc/self/cgroup");
  for (std::string id, names, group; std::getline(file, id, ':') &&
                                     std::getline(file, names, ':') && std::getline(file, group);) {
    if (!names.empty() && !lists(names, controller)) continue;
    for (const Mount& mount : mounts_of(names.empty() ? "" : controller, root)) {
      const path below = path(group).lexically_relative(mount.top);
      if (below.empty() || *below.begin() == "..") continue;
      folders.push_back(root / mount.place.relative_path());
      for (const path& name : below) folders.push_back(folders.back() / name);
    }
  }
  return folders;
}

/// A file that is missing gives 0, and so does a limit that is "max" or negative.
std::uint64_t read_number(const path& name, int position = 0) {
  std::ifstream file(name);
  file.imbue(std::locale::classic());
  std::int64_t number = 0;
  for (int count = 0; count <= position; ++count) file >> number;
  return file && number > 0 ? number : 0;
}

std::uint64_t least_of(const std::vector<path>& folders, std::initializer_list<const char*> names) {
  std::uint64_t least = UINT64_MAX;
  for (const path& folder : folders) {
    for (const char* name : names) {
      if (const std::uint64_t limit = read_number(folder / name)) least = std::min(least, limit);
    }
  }
  return least;
}

}  // namespace

GroupLimits GroupLimits::of_this_process(const path& root) {
  GroupLimits limits{
      .memory_bytes = least_of(folders_of("memory", root),
                               {"memory.max", "memory.high", "memory.limit_in_bytes"}),
      .tasks = least_of(folders_of("pids", root), {"pids.max"})};
  const auto note_quota = [&](std::uint64_t time, std::uint64_t period) {
    if (time == 0 || period == 0) return;
    const double cores = static_cast<double>(time) / static_cast<double>(period);
    limits.core_quota = std::min(limits.core_quota.value_or(cores), cores);
  };
  for (const path& folder : folders_of("cpu", root)) {
    note_quota(read_number(folder / "cpu.max"), read_number(folder / "cpu.max", 1));
    note_quota(read_number(folder / "cpu.cfs_quota_us"), read_number(folder / "cpu.cfs_period_us"));
  }
  return limits;
}

std::uint64_t usable_memory(const path& root) {
  return std::min<std::uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE),
                                 GroupLimits::of_this_process(root).memory_bytes);
}

}  // namespace orrery
