#include "bootstrap/slurm_tasks.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "base/classic_text.hpp"
#include "bootstrap/environment.hpp"

namespace orrery::bootstrap {
namespace {

/// The file reads "ID (NAME) STATE PARENT ...", and the name may hold any character.
std::optional<pid_t> nearest_ancestor_named(std::string_view name) {
  for (pid_t process = ::getppid(); process > 0;) {
    std::string text;
    std::getline(std::ifstream(fmt::format("/proc/{}/stat", process)), text, '\0');
    if (text.starts_with(fmt::format("{} ({}) ", process, name))) return process;
    char state = 0;
    if (!(classic_stream(text.substr(text.rfind(')') + 1)) >> state >> process)) break;
  }
  return std::nullopt;
}

}  // namespace

std::optional<SlurmTasks> SlurmTasks::find() {
  // Under an mpirun inside a step, the tasks are not the ranks.
  if (!read_variable("PMIX_NAMESPACE").value_or("").starts_with("slurm.pmix.")) return std::nullopt;
  const auto others = std::ranges::count(read_variable("SLURM_GTIDS").value_or(""), ',');
  const auto parent = others > 0 ? nearest_ancestor_named("slurmstepd") : std::nullopt;
  if (!parent) return std::nullopt;
  return SlurmTasks(*parent, static_cast<std::size_t>(others) + 1);
}

bool SlurmTasks::any_has_ended() const {
  std::size_t children = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", parent_), error),
       end;
       thread != end; thread.increment(error)) {
    std::ifstream list(thread->path() / "children");
    if (!list) return false;
    list.imbue(std::locale::classic());
    for (pid_t child = 0; list >> child;) ++children;
  }
  return !error && children > 0 && children < count_;
}

}  // namespace orrery::bootstrap
