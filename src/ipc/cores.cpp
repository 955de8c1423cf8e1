#include "ipc/cores.hpp"

#include <algorithm>

#include "base/threads.hpp"

namespace orrery::ipc {
namespace {

using wire::CoreLayout;

/// With more spare cores than this, the kernel knows best which are free, and this many are used.
constexpr std::size_t most_spare_cores = 8;
/// The control thread's, and one for each of six copy workers. On a crowded host a worker mostly
/// waits for a core, and with fewer of them the lanes would wait for a worker as well.
constexpr std::size_t unplaced_threads = 7;
/// A spare core carries the traffic of this many ranks. With fewer, the ranks' cores share the
/// work.
constexpr std::size_t ranks_per_spare_core = 4;
/// A core's account falls no further behind than this, so a long wait runs up no debt.
constexpr Duration longest_memory = 12ms;
constexpr Cores::Cost least_lead = 400us;
constexpr Cores::Cost most_lead = 1500us;
/// Between those, the lead is this part of what the ranks have lost.
constexpr int taken_per_lead = 8;
/// Below the cost of any core that computes.
constexpr Cores::Cost idle_cost = -1s;

}  // namespace

Cores::Cores(CoreLayout layout, const ipc::CoreSet& own)
    : layout_(layout), cores_(most_spare_cores + cores_of_host()), known_(own) {
  if (layout == CoreLayout::spare) spare_count_ = own.count();
  if (layout == CoreLayout::unknown || spare_count_ > most_spare_cores || own.none()) {
    known_.set();
    while (size() < (spare_count_ > 0 ? most_spare_cores : unplaced_threads)) add(any_core, false);
    return;
  }
  for (std::size_t number = 0; number < own.size(); ++number) {
    if (own[number]) add(static_cast<int>(number), layout == CoreLayout::full);
  }
}

void Cores::add_rank(const ipc::CoreSet& cores) {
  if (layout_ != CoreLayout::spare) return;
  for (std::size_t number = 0; number < cores.size(); ++number) {
    if (cores[number] && !known_[number]) add(static_cast<int>(number), true);
  }
  known_ |= cores;
}

void Cores::add(int number, bool has_rank) {
  if (size() == cores_.size()) return;
  Core& core = cores_[size()];
  core.number = number;
  core.has_rank = has_rank;
  core.idle = !has_rank;
  size_.store(size() + 1, std::memory_order_release);
  enough_ = size() <= spare_count_ * (1 + ranks_per_spare_core);
}

void Cores::set_waiting(const ipc::CoreSet& cores) {
  if (cores.any()) most_taken_at_wait_.store(most_taken_, std::memory_order_relaxed);
  for (Core& core : std::span{cores_}.first(size())) {
    const bool idle = !core.has_rank || cores[core.number];
    if (core.idle.load(std::memory_order_relaxed) != idle)
      core.idle.store(idle, std::memory_order_relaxed);
  }
}

Cores::Cost Cores::cost_of(Index core) const {
  if (is_idle(core)) return cores_[core].has_rank ? idle_cost : 2 * idle_cost;
  if (are_enough()) return unavailable;
  return std::max(cores_[core].taken.load(std::memory_order_relaxed),
                  most_taken_.load(std::memory_order_relaxed) - longest_memory);
}

Cores::Cost Cores::lead() const {
  return std::clamp((most_taken_.load() - most_taken_at_wait_.load()) / taken_per_lead, least_lead,
                    most_lead);
}

/// Two threads may race here and lose a charge, which costs no more than a little balance.
void Cores::charge(Index core, Duration time) {
  cores_[core].used.fetch_add(time.count(), std::memory_order_relaxed);
  const Cost before = cost_of(core);
  if (before < Cost{} || before == unavailable) return;
  cores_[core].taken.store(before + time, std::memory_order_relaxed);
  if (before + time > most_taken_.load(std::memory_order_relaxed))
    most_taken_.store(before + time, std::memory_order_relaxed);
}

void Cores::add_resident(Index core) {
  clockid_t clock = 0;
  if (::pthread_getcpuclockid(::pthread_self(), &clock) == 0) cores_[core].resident = clock;
}

Duration Cores::used_on(const ipc::CoreSet& cores) const {
  Duration used{};
  for (const Core& core : std::span{cores_}.first(size())) {
    if (core.number == any_core || !cores[core.number]) continue;
    used += Duration(core.used.load(std::memory_order_relaxed));
    if (const clockid_t clock = core.resident; clock != 0) used += time_on(clock);
  }
  return used;
}

std::optional<Cores::Index> Cores::index_here() const {
  const int number = ::sched_getcpu();
  for (Index core = 0; core < size(); ++core) {
    if (number != any_core && cores_[core].number == number) return core;
  }
  return std::nullopt;
}

void Cores::move_to(Index core) const {
  if (cores_[core].number != any_core) confine(0, cores_[core].number);
}

ipc::CoreSet cores_of(pid_t process) {
  cpu_set_t allowed;
  if (::sched_getaffinity(process, sizeof(allowed), &allowed) != 0) return {};
  return std::bit_cast<ipc::CoreSet>(allowed);
}

}  // namespace orrery::ipc
