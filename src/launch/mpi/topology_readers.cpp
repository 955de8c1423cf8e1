#include "launch/mpi/topology_readers.hpp"

#include <fmt/format.h>
#include <sys/inotify.h>
#include <sys/stat.h>

#include <functional>

#include "launch/mpi/process_view.hpp"

namespace orrery::launch {
namespace {

namespace fs = std::filesystem;

struct stat status_of(const fs::path& path) {
  struct stat status {};
  ::stat(path.c_str(), &status);
  return status;
}

/// Whether somebody has named this file of /proc/PID before now, which makes it. Its time stamp
/// tells that only to a tick of the clock. Within the tick the numbers of inodes do, as each new
/// one gets the next.
bool was_named_before(const fs::path& path, const std::function<void()>& name_it) {
  timespec now{};
  ::clock_gettime(CLOCK_REALTIME_COARSE, &now);
  const ino_t before = status_of(path.parent_path() / "personality").st_ino;
  name_it();
  const struct stat file = status_of(path);
  const ino_t after = status_of(path.parent_path() / "mountstats").st_ino;
  const bool is_older =
      std::tie(file.st_mtim.tv_sec, file.st_mtim.tv_nsec) < std::tie(now.tv_sec, now.tv_nsec);
  return file.st_ino != 0 && (is_older || after == before + 1);
}

}  // namespace

int TopologyReaders::loads_by(pid_t process) {
  const auto [entry, is_new] = watched_.try_emplace(process);
  Watched& watched = entry->second;
  if (is_new) {
    const fs::path cpuset = fmt::format("/proc/{}/cpuset", process);
    const auto watch = [&] {
      watched.watch = ::inotify_add_watch(inotify_.get(), cpuset.c_str(), IN_OPEN);
    };
    if (was_named_before(cpuset, watch)) ++watched.loads;
  }
  return watched.loads;
}

void TopologyReaders::on_opened(int watch) {
  for (auto& [process, watched] : watched_) {
    if (watched.watch == watch) ++watched.loads;
  }
}

void TopologyReaders::forget_ended() {
  std::erase_if(watched_, [&](const auto& entry) {
    if (!ProcessView(entry.first).has_ended()) return false;
    ::inotify_rm_watch(inotify_.get(), entry.second.watch);
    return true;
  });
}

}  // namespace orrery::launch
