#include "launch/mpi/other_users.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "bootstrap/process.hpp"
#include "launch/mpi/linkage.hpp"

namespace orrery::launch {
namespace {

namespace fs = std::filesystem;

constexpr const char* changed_user = "its wrapper has changed the user";
constexpr const char* never_called = "its wrapper has hidden the launcher from it";

/// UCX is what MPICH and Open MPI mostly send with.
constexpr const char* thread_of_ucx = "async";

/// How the names start of the programs that serve MPI ranks of their own.
constexpr std::array launchers{"mpirun", "mpiexec", "orterun",    "orted",
                               "prte",   "hydra_",  "orrery-job", "flux-"};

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

  const int loads = topology_readers_.loads_by(process.id());
  if (loads == 0) return std::nullopt;
  Suspect& suspect = suspects_[process.id()];
  if (std::exchange(suspect.loads, loads) != loads)
    suspect.has_mpi = has_mpi(locate(command[0], ancestry.last_inspectable));
  if (!suspect.has_mpi && std::ranges::count(process.thread_names(), thread_of_ucx) == 0)
    return std::nullopt;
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

std::vector<OtherUsers::Doubt> OtherUsers::take_ended() {
  std::vector<Doubt> doubts;
  std::erase_if(suspects_, [&](const auto& entry) {
    if (!ProcessView(entry.first).has_ended()) return false;
    if (entry.second.doubt) doubts.push_back(*entry.second.doubt);
    return true;
  });
  return doubts;
}

}  // namespace orrery::launch
