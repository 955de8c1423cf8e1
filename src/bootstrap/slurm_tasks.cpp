#include "bootstrap/slurm_tasks.hpp"

#include <unistd.h>

#include <algorithm>

#include "base/proc_files.hpp"
#include "bootstrap/environment.hpp"

namespace orrery::bootstrap {
namespace {

std::optional<pid_t> nearest_ancestor_named(std::string_view name) {
  for (pid_t process = ::getppid(); process > 0;) {
    const proc::Status status = proc::status_of(process);
    if (status.name == name) return process;
    process = status.parent;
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
  bool is_whole = true;
  const std::size_t children = proc::children_of(parent_, &is_whole).size();
  return is_whole && children > 0 && children < count_;
}

}  // namespace orrery::bootstrap
