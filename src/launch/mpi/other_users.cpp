#include "launch/mpi/other_users.hpp"

#include <fmt/format.h>
#include <sys/inotify.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "bootstrap/process.hpp"
#include "launch/mpi/linkage.hpp"
#include "launch/mpi/singleton.hpp"

namespace orrery::launch {
namespace {

namespace fs = std::filesystem;

constexpr const char* changed_user = "its wrapper has changed the user";
constexpr const char* never_called = "its wrapper has hidden the launcher from it";

/// How the names start of the programs that serve MPI ranks of their own.
constexpr std::array launchers{"mpirun", "mpiexec", "orterun",    "orted",
                               "prte",   "hydra_",  "orrery-job", "flux-"};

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

fs::path locate(const std::string& command, pid_t ancestor) {
  if (command.find('/') == std::string::npos) return bootstrap::find_program(command).value_or("");
  return fs::path(fmt::format("/proc/{}/cwd", ancestor)) / command;
}

}  // namespace

OtherUsers::Ancestry OtherUsers::Ancestry::with(const ProcessView& process) const {
  const std::string name = process.name();
  const bool launches =
      std::ranges::any_of(launchers, [&](const char* start) { return name.starts_with(start); });
  return {group, process.may_be_inspected() ? process.id() : last_inspectable,
          has_inner_launcher || launches};
}

std::optional<std::string> OtherUsers::explain_singleton(const ProcessView& process,
                                                         const Ancestry& ancestry) {
  if (ancestry.has_inner_launcher) return std::nullopt;
  const std::vector<std::string> command = process.command();
  if (command.empty()) return std::nullopt;
  // This is the daemon that a singleton of Open MPI 4 starts, even from an interpreter.
  if (process.name() == "orted" && std::ranges::count(command, "--singleton-died-pipe") != 0)
    return describe_singleton("a program",
                              process.is_of_another_user() ? changed_user : never_called);

  const auto [entry, is_new] = suspects_.try_emplace(process.id());
  Suspect& suspect = entry->second;
  if (is_new) {
    const fs::path cpuset = fmt::format("/proc/{}/cpuset", process.id());
    suspect.has_opened_cpuset = was_named_before(cpuset, [&] {
      suspect.watch = ::inotify_add_watch(inotify_.get(), cpuset.c_str(), IN_OPEN);
    });
  }
  if (!std::exchange(suspect.has_opened_cpuset, false)) return std::nullopt;
  if (!has_mpi(locate(command[0], ancestry.last_inspectable))) return std::nullopt;
  if (process.is_of_another_user()) return describe_singleton(command[0], changed_user);
  suspect.doubt = Doubt{ancestry.group, describe_singleton(command[0], never_called)};
  return std::nullopt;
}

bool OtherUsers::has_mpi(const fs::path& program) {
  std::error_code ignored;
  if (!fs::is_regular_file(program, ignored)) return false;
  return linkage_of(program) == Linkage::mpi ||
         static_mpi_.library_in(program) != StaticMpi::Library::none ||
         std::ranges::any_of(libraries_of(program), is_mpi_library);
}

void OtherUsers::on_opened(int watch) {
  for (auto& [process, suspect] : suspects_) suspect.has_opened_cpuset |= suspect.watch == watch;
}

std::vector<OtherUsers::Doubt> OtherUsers::take_ended() {
  std::vector<Doubt> doubts;
  std::erase_if(suspects_, [&](const auto& entry) {
    if (!ProcessView(entry.first).name().empty()) return false;
    ::inotify_rm_watch(inotify_.get(), entry.second.watch);
    if (entry.second.doubt) doubts.push_back(*entry.second.doubt);
    return true;
  });
  return doubts;
}

}  // namespace orrery::launch
