#include "launch/mpi/singleton_search.hpp"

#include <sys/inotify.h>

#include <array>
#include <csignal>
#include <cstring>

#include "launch/descendants.hpp"
#include "launch/mpi/singleton.hpp"

namespace orrery::launch {
namespace {

constexpr const char* topology_folder = "/sys/devices/system/cpu/cpu0/topology";
constexpr Duration shortest_pause = 1ms;
constexpr Duration longest_pause = 4s;

/// What this thread has used.
Duration processor_time() {
  timespec used{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

}  // namespace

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
    if ((event.mask & IN_OPEN) != 0) other_users_.on_opened(event.wd);
  }
  if (length > 0 && pause_ > least_pause_) search_after(least_pause_);
}

void SingletonSearch::search_after(Duration pause) {
  pause_ = pause;
  loop_.after(pause, [this, number = ++timer_] {
    if (number == timer_) search();
  });
}

void SingletonSearch::search() {
  const Duration used_before = processor_time();
  const std::uint64_t timer = timer_;
  for (const pid_t child : children_of(host_.launcher)) {
    if (child != ::getpid() && !host_.is_exempt(child)) search_below(child);
  }
  judge_ended();
  if (timer != timer_) return;  // The host has stopped the search.
  least_pause_ = std::max(shortest_pause, 2 * (processor_time() - used_before));
  search_after(std::max(least_pause_, std::min(pause_ + pause_ / 4, longest_pause)));
}

void SingletonSearch::search_below(pid_t child) {
  std::vector<std::pair<pid_t, OtherUsers::Ancestry>> pending{{child, {host_.launcher}}};
  while (!pending.empty()) {
    const auto [id, ancestry] = pending.back();
    pending.pop_back();
    const ProcessView process(id);
    // Open MPI's own tool takes the first steps of MPI_Init, but never joins a job.
    if (const auto name = process.name(); name == "orrery-agent" || name == "ompi_info") continue;
    const auto reason = process.may_be_inspected()
                            ? explain_singleton(process, host_.job, static_mpi_)
                            : other_users_.explain_singleton(process, ancestry);
    // Its rank may have called MPI_Init since this search began.
    if (reason && !host_.is_exempt(child)) {
      host_.found(*reason);
      // It gets no grace, in which it would compute and save wrong results.
      ::kill(id, SIGKILL);
    }
    for (const pid_t next : children_of(id)) pending.emplace_back(next, ancestry.with(process));
  }
}

}  // namespace orrery::launch
