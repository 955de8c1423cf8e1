#include "launch/mpi/singleton_watch.hpp"

#include <sys/inotify.h>

#include <array>
#include <csignal>

#include "launch/descendants.hpp"
#include "launch/mpi/linkage.hpp"
#include "launch/mpi/singleton.hpp"

namespace orrery::launch {
namespace {

constexpr const char* topology_folder = "/sys/devices/system/cpu/cpu0/topology";
constexpr Duration shortest_pause = 1ms;
constexpr Duration longest_pause = 4s;
/// A user has only 128 instances of inotify, so a host's further machines rely on the timer.
constexpr int machines_with_inotify = 16;

/// What this thread has used.
Duration processor_time() {
  timespec used{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

}  // namespace

bool SingletonWatch::is_needed(const JobPlan& plan, const wire::JobTable& table) {
  return table.ranks.size() > 1 && linkage_of(plan.program) == Linkage::unknown;
}

SingletonWatch::SingletonWatch(EventLoop& loop, const JobPlan& plan, wire::MachineId machine,
                               std::string job, Host host)
    : loop_(loop),
      machine_(machine),
      job_(std::move(job)),
      host_(std::move(host)),
      least_pause_(shortest_pause) {
  if (!plan.on_one_host() || machine.value < machines_with_inotify) {
    inotify_ = Descriptor(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
    ::inotify_add_watch(inotify_.get(), topology_folder, IN_OPEN);
    if (inotify_) loop_.watch(inotify_, [this] { on_topology_read(); });
  }
  search_after(16 * shortest_pause);
}

void SingletonWatch::on_topology_read() {
  std::array<char, 4096> events{};
  if (::read(inotify_.get(), events.data(), events.size()) <= 0) return;
  if (pause_ > least_pause_) search_after(least_pause_);
}

void SingletonWatch::search_after(Duration pause) {
  pause_ = pause;
  loop_.after(pause, [this, number = ++timer_] {
    if (number == timer_) search();
  });
}

void SingletonWatch::search() {
  if (!host_.awaits_ranks()) {
    if (inotify_) loop_.forget(inotify_);
    inotify_ = {};
    return;
  }
  const Duration used_before = processor_time();
  std::vector<pid_t> processes = children_of(::getpid());
  std::erase_if(processes, host_.is_exempt);
  while (!processes.empty()) {
    const pid_t process = processes.back();
    processes.pop_back();
    if (const auto reason = explain_singleton(process, job_)) {
      // It gets no grace, in which it would compute and save wrong results.
      ::kill(process, SIGKILL);
      return host_.abort({.reason = fmt::format("on machine {}, {}", machine_.value, *reason)});
    }
    for (const pid_t child : children_of(process)) processes.push_back(child);
  }
  least_pause_ = std::max(shortest_pause, 2 * (processor_time() - used_before));
  search_after(std::max(least_pause_, std::min(pause_ + pause_ / 4, longest_pause)));
}

}  // namespace orrery::launch
