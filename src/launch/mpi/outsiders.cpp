#include "launch/mpi/outsiders.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include "base/proc_files.hpp"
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
  std::vector<ProcessView::OpenFile> of_launcher;
  for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO})
    pipes.erase(of_launcher.emplace_back(ProcessView(launcher).open_file(standard)));

  std::vector<Outsider> outsiders;
  const auto unnamed = create_pipe();
  if (pipes.empty() || !unnamed) return outsiders;
  const dev_t device_of_unnamed = ProcessView(::getpid()).open_file(unnamed->read.get()).device;
  std::multimap<ProcessView::OpenFile, pid_t> writers;
  for (const pid_t process : proc::numbers_in("/proc")) {
    const ProcessView::OpenFile output = ProcessView(process).open_file(STDOUT_FILENO);
    if (output.type == S_IFIFO && !members.contains(process)) writers.emplace(output, process);
  }
  for (const ProcessView::OpenFile& file : of_launcher) writers.erase(file);
  const auto take_writers = [&](const ProcessView::OpenFile& pipe, pid_t owner, bool is_doubtful) {
    while (const auto writer = writers.extract(pipe))
      outsiders.push_back({writer.mapped(), owner, is_doubtful});
  };
  for (const auto& [pipe, owner] : pipes)
    take_writers(pipe, owner, pipe.device != device_of_unnamed);
  // Each may only relay the output of another. The list grows meanwhile.
  for (std::size_t next = 0; next != outsiders.size();) {
    const Outsider relay = outsiders[next++];
    take_writers(ProcessView(relay.process).open_file(STDIN_FILENO), relay.owner, true);
  }
  return outsiders;
}

}  // namespace orrery::launch
