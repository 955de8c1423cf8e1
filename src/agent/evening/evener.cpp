#include "agent/evening/evener.hpp"

#include <fmt/format.h>
#include <poll.h>

#include <algorithm>
#include <filesystem>
#include <set>

#include "base/threads.hpp"

namespace orrery::agent {
namespace {

/// The kernel counts a running thread's time at its ticks, which usually fall on multiples of 4 ms
/// or of a divisor. So looks come on multiples of these, just after a tick.
constexpr Duration uneven_interval = 8ms;
constexpr Duration calm_interval = 32ms;
constexpr Duration idle_interval = 256ms;
constexpr Duration time_of_tick = 50us;
constexpr Duration time_to_calm_down = 1s;
/// A rank that has been moved is checked this often for a thread that its program has pinned.
constexpr Duration survey_interval = 100ms;
/// With this it gets a core at once, and keeps it between the two halves of a swap.
constexpr Duration time_slice = 500us;

/// Ranks can change places if they have as many hardware threads, all of one NUMA node. The kernel
/// has a link for that node in the folder of each, unless it knows of none.
std::optional<int> zone_of(const ipc::CoreSet& cores) {
  namespace fs = std::filesystem;
  std::set<int> nodes;
  for (std::size_t core = 0; core < cores.size(); ++core) {
    if (!cores[core]) continue;
    const fs::path folder = fmt::format("/sys/devices/system/cpu/cpu{}", core);
    std::error_code error;
    for (fs::directory_iterator entry(folder, error), end; entry != end; entry.increment(error)) {
      if (const std::string name = entry->path().filename(); name.starts_with("node"))
        nodes.insert(std::stoi(name.substr(4)));
    }
    if (error || nodes.size() > 1) return std::nullopt;
  }
  return (nodes.empty() ? 0 : *nodes.begin()) * CPU_SETSIZE + static_cast<int>(cores.count());
}

}  // namespace

void Evener::add(pid_t process, const Descriptor& handle, const std::shared_ptr<Mapping>& channel) {
  const std::shared_ptr<ipc::Channel> shared(
      channel, reinterpret_cast<ipc::Channel*>(channel->bytes().data()));
  const ipc::CoreSet home = shared->affinity.home.load();
  if (home.none()) return;
  const std::lock_guard lock(mutex_);
  if (!members_.contains(process)) {
    auto rank = std::make_shared<MovableRank>(process, home);
    // If the process still lives, it is the one whose files have just been opened.
    if (pollfd exit{handle.get(), POLLIN}; ::poll(&exit, 1, 0) != 0) return;
    members_[process].rank = std::move(rank);
  }
  members_[process].channels.push_back(shared);
  has_changed_ = true;
  changed_.notify_one();
  if (members_.size() < 2 || thread_.joinable()) return;
  try {
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  } catch (const std::system_error&) {
    return;  // Nobody is moved, unless a later attempt succeeds.
  }
}

void Evener::remove(pid_t process, const ipc::Channel& channel) {
  const std::lock_guard lock(mutex_);
  const auto member = members_.find(process);
  if (member == members_.end()) return;
  std::erase_if(member->second.channels,
                [&](const auto& listed) { return listed.get() == &channel; });
  if (member->second.channels.empty()) members_.erase(member);
  has_changed_ = true;
  changed_.notify_one();
}

void Evener::run(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "orrery-even");
  const auto mask = std::bit_cast<cpu_set_t>(own_cores_);
  ::sched_setaffinity(0, sizeof(mask), &mask);
  ask_for_short_time_slices(time_slice);
  Duration interval = 1h;
  for (Duration used = thread_cpu_time(); !stop.stop_requested();) {
    const Instant due((Clock::now().time_since_epoch() / interval + 1) * interval + time_of_tick);
    std::unique_lock lock(mutex_);
    if (changed_.wait_until(lock, stop, due,
                            [this] { return std::exchange(has_changed_, false); })) {
      const Members members = members_;
      lock.unlock();
      enrol(members);
      interval = ranks_.size() < 2 ? 1h : calm_interval;
    } else if (ranks_.size() >= 2) {
      lock.unlock();
      interval = look();
    }
    const Duration before = std::exchange(used, thread_cpu_time());
    if (const auto here = cores_.index_here()) cores_.charge(*here, used - before);
  }
  enrol({});
}

void Evener::enrol(const Members& members) {
  std::vector<std::shared_ptr<MovableRank>> known;
  for (const auto& [process, member] : members) {
    member.rank->set_channels(member.channels);
    known.push_back(member.rank);
  }
  if (known == known_) return;
  look_for_pins();
  for (const auto& former : std::exchange(known_, std::move(known))) send_home(*former);
  for (const auto& rank : known_) send_home(*rank);
  ranks_.clear();
  std::vector<int> zones;
  ipc::CoreSet taken;
  for (const auto& rank : known_) {
    const auto zone = zone_of(rank->core());
    if (!zone || (taken & rank->core()).any()) continue;
    taken |= rank->core();
    zones.push_back(*zone);
    ranks_.push_back(rank);
  }
  policy_ = MovePolicy(zones);
  for (Index rank = 0; rank < ranks_.size(); ++rank) {
    if (ranks_[rank]->is_pinned) policy_.fix(rank);
  }
}

/// Returns how soon the next look is wanted.
Duration Evener::look() {
  const Instant now = Clock::now();
  const bool was_uneven = now - uneven_at_ < time_to_calm_down;
  bool is_idle = true;
  for (Index rank = 0; rank < ranks_.size(); ++rank) {
    if (policy_.is_fixed(rank)) continue;
    const auto span = ranks_[rank]->measure(cores_, was_uneven);
    if (span) policy_.note(rank, *span);
    is_idle &= span && span->ran == 0ns && (span->waited == 0ns || span->waited == span->length);
  }
  for (const auto& [behind, ahead] : policy_.choose()) {
    if (may_move(behind) && may_move(ahead)) swap(behind, ahead);
  }
  if (now - surveyed_at_ >= survey_interval) look_for_pins();
  if (!policy_.is_calm()) uneven_at_ = now;
  if (now - uneven_at_ < time_to_calm_down) return uneven_interval;
  return is_idle ? idle_interval : calm_interval;
}

void Evener::look_for_pins() {
  surveyed_at_ = Clock::now();
  for (Index rank = 0; rank < ranks_.size(); ++rank) {
    if (ranks_[rank]->has_moved()) may_move(rank);
  }
}

/// A program that pins a thread may name its home, or any core that it has seen itself on. So the
/// rest of the rank joins that thread for good, and whoever is there makes way.
bool Evener::may_move(Index rank) {
  if (policy_.is_fixed(rank)) return false;
  const auto pinned = ranks_[rank]->survey();
  if (!pinned) return true;
  if (ranks_[rank]->has_moved() && *pinned != ranks_[rank]->core() && !take_core(rank, *pinned))
    take_core(rank, ranks_[rank]->home());
  ranks_[rank]->settle();
  policy_.fix(rank);
  return false;
}

/// False if no rank that can make way has those cores.
bool Evener::take_core(Index rank, const ipc::CoreSet& core) {
  for (Index other = 0; other < ranks_.size(); ++other) {
    if (ranks_[other]->core() != core || !policy_.may_swap(rank, other)) continue;
    if (ranks_[other]->survey()) return false;
    swap(rank, other);
    return true;
  }
  return false;
}

/// The first is moved first, since that may take a while, in which the second still has its core.
void Evener::swap(Index one, Index other) {
  const ipc::CoreSet core = ranks_[one]->core();
  ranks_[one]->begin_move(ranks_[other]->core());
  ranks_[other]->begin_move(core);
  ranks_[one]->end_move(cores_);
  ranks_[other]->end_move(cores_);
  policy_.swap(one, other);
}

/// If a pinned rank has settled there, that one's home is free instead.
void Evener::send_home(MovableRank& rank) {
  ipc::CoreSet home = rank.home();
  for (std::size_t turn = 0; turn < known_.size(); ++turn) {
    const auto settler = std::ranges::find_if(
        known_, [&](const auto& other) { return other->is_pinned && other->core() == home; });
    if (settler == known_.end()) break;
    home = (*settler)->home();
  }
  if (rank.is_pinned || rank.core() == home) return;
  if (const auto pinned = rank.survey(); pinned && *pinned == rank.core()) return rank.settle();
  rank.begin_move(home);
  rank.end_move(cores_);
}

}  // namespace orrery::agent
