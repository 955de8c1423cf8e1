#include "launch/mpi/outsiders.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include "launch/mpi/process_view.hpp"

namespace orrery::launch {

std::vector<Outsider> find_outsiders(pid_t launcher, const Owners& members) {
  std::map<ProcessView::OpenFile, pid_t> pipes;
  for (const auto& [member, owner] : members) {
    for (const ProcessView::OpenFile& file : ProcessView(member).open_files()) {
      if (file.type == S_IFIFO) pipes[file] = owner;
    }
  }
  // The whole job may be one step of a pipeline.
  for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO})
    pipes.erase(ProcessView(launcher).open_file(standard));

  std::vector<Outsider> outsiders;
  const auto unnamed = create_pipe();
  if (pipes.empty() || !unnamed) return outsiders;
  const dev_t device_of_unnamed = ProcessView(::getpid()).open_file(unnamed->read.get()).device;
  for (const pid_t process : ProcessView::all_on_this_host()) {
    const auto pipe = pipes.find(ProcessView(process).open_file(STDOUT_FILENO));
    if (pipe != pipes.end() && !members.contains(process))
      outsiders.push_back({process, pipe->second, pipe->first.device != device_of_unnamed});
  }
  return outsiders;
}

}  // namespace orrery::launch
