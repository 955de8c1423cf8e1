#include "launch/mpi/singleton_search.hpp"

#include <sys/inotify.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>

#include "base/proc_files.hpp"
#include "base/threads.hpp"
#include "launch/children.hpp"
#include "launch/mpi/process_view.hpp"

namespace orrery::launch {
namespace {

constexpr const char* topology_folder = "/sys/devices/system/cpu/cpu0/topology";
constexpr Duration shortest_pause = 1ms;
constexpr Duration longest_pause = 4s;
/// The whole host is searched only for this long after somebody has read the topology, and with
/// this part of one core.
constexpr Duration time_to_look_outside = 1s;
constexpr int share_to_look_outside = 4;

/// Open MPI's own tool takes the first steps of MPI_Init, but never joins a job.
bool is_harmless(const ProcessView& process) {
  const std::string name = process.name();
  return name == "orrery-agent" || name == "ompi_info";
}

}  // namespace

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

SingletonSearch::SingletonSearch(EventLoop& loop, Host host)
    : loop_(loop), host_(std::move(host)), least_pause_(shortest_pause) {
  if (host_.may_use_inotify) {
    inotify_ = Descriptor(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    ::inotify_add_watch(inotify_.get(), topology_folder, IN_OPEN);
    if (inotify_) loop_.watch(inotify_, [this] { on_inotify(); });
  }
  search_after(16 * shortest_pause);
}

void SingletonSearch::judge_ended() {
  for (const OtherUsers::Doubt& doubt : other_users_.take_ended()) {
    if (!host_.is_exempt(doubt.group)) host_.found(doubt.reason);
  }
}

/// A user may fill a named pipe with a serial MPI tool. So that is taken for a rank's program only
/// if another rank has a copy of its own.
void SingletonSearch::conclude() {
  judge_ended();
  auto singletons = std::exchange(outside_singletons_, {});
  std::erase_if(singletons, [&](const auto& entry) { return host_.is_exempt(entry.first); });
  std::map<std::string, pid_t> first_copies;
  for (const auto& [child, singleton] : singletons) {
    const auto& [outsider, reason] = singleton;
    const pid_t first = first_copies.try_emplace(reason, outsider.process).first->second;
    if (!outsider.is_doubtful || first != outsider.process) {
      host_.found(reason);
    } else {
      host_.suspected(reason, outsider.process);
    }
  }
}

void SingletonSearch::stop() {
  ++timer_;
  loop_.forget(inotify_);
  inotify_ = {};
}

void SingletonSearch::on_inotify() {
  std::array<char, 4096> events{};
  const ssize_t length = ::read(inotify_.get(), events.data(), events.size());
  inotify_event event{};
  for (std::size_t at = 0; std::cmp_less(at, length); at += sizeof(event) + event.len) {
    std::memcpy(&event, &events[at], sizeof(event));
    if ((event.mask & IN_OPEN) != 0) topology_readers_.on_opened(event.wd);
  }
  if (length > 0) latest_event_ = Clock::now();
  if (length > 0 && pause_ > least_pause_) search_after(least_pause_);
}

void SingletonSearch::search_after(Duration pause) {
  pause_ = pause;
  loop_.after(pause, [this, number = ++timer_] {
    if (number == timer_) search();
  });
}

void SingletonSearch::search() {
  const Duration used_before = thread_cpu_time();
  const std::uint64_t timer = timer_;
  Owners members;
  for (const pid_t child : proc::children_of(host_.launcher)) {
    if (child != ::getpid() && !host_.is_exempt(child)) search_below(child, members);
  }
  topology_readers_.forget_ended();
  judge_ended();
  if (timer != timer_) return;  // The host has stopped the search.
  least_pause_ = std::max(shortest_pause, 2 * (thread_cpu_time() - used_before));
  search_after(std::max(least_pause_, std::min(pause_ + pause_ / 4, longest_pause)));
  search_outside(members);
}

void SingletonSearch::search_below(pid_t child, Owners& members) {
  std::vector<std::pair<pid_t, OtherUsers::Ancestry>> pending{
      {child, {.group = child, .last_inspectable = host_.launcher}}};
  while (!pending.empty()) {
    const auto [id, ancestry] = pending.back();
    pending.pop_back();
    members[id] = child;
    const ProcessView process(id);
    if (is_harmless(process)) continue;
    const auto reason = process.may_be_inspected()
                            ? explain(process)
                            : other_users_.explain_singleton(process, ancestry);
    // Its rank may have called MPI_Init since this search began.
    if (reason && !host_.is_exempt(child)) {
      host_.found(*reason);
      // It gets no grace, in which it would compute and save wrong results.
      signal_descendant(host_.launcher, id, SIGKILL);
    }
    for (const pid_t next : proc::children_of(id))
      pending.emplace_back(next, ancestry.with(process));
  }
}

/// These processes are not the job's, so none is killed.
void SingletonSearch::search_outside(const Owners& members) {
  const Instant now = Clock::now();
  if (inotify_ && now >= next_look_outside_ &&
      next_look_outside_ < latest_event_ + time_to_look_outside) {
    const Duration used_before = thread_cpu_time();
    outsiders_ = find_outsiders(host_.launcher, members);
    next_look_outside_ = now + share_to_look_outside * (thread_cpu_time() - used_before);
  }
  std::erase_if(outsiders_,
                [](const auto& entry) { return ProcessView(entry.process).has_ended(); });
  for (const Outsider& outsider : outsiders_) {
    const ProcessView process(outsider.process);
    if (outside_singletons_.contains(outsider.owner) || is_harmless(process)) continue;
    if (const auto reason = explain(process))
      outside_singletons_[outsider.owner] = {outsider, *reason};
  }
}

/// The tool interface sets MPICH's variables as MPI_Init does, but does neither of these things.
std::optional<std::string> SingletonSearch::explain(const ProcessView& process) {
  auto reason = explain_singleton(process, host_.job, static_mpi_);
  const bool is_in_earnest = reason && (topology_readers_.loads_by(process.id()) > 0 ||

                                        std::ranges::count(process.open_files(), mode_t{S_IFSOCK},
                                                           &ProcessView::OpenFile::type) > 0);
  return is_in_earnest ? reason : std::nullopt;
}

}  // namespace orrery::launch
