#include "agent/evening/movable_rank.hpp"

#include <algorithm>

#include "base/threads.hpp"

namespace orrery::agent {
namespace {

/// With more, a move would take longer than it saves.
constexpr std::size_t most_threads = 256;

}  // namespace

void MovableRank::set_channels(Channels channels) {
  channels_ = std::move(channels);
  if (!has_moved_ || is_pinned) return;
  for (const auto& channel : channels_) channel->affinity.taken.store(core_);
}

std::optional<MovePolicy::Span> MovableRank::measure(const ipc::Cores& cores, bool is_urgent) {
  const Instant now = Clock::now();
  MovePolicy::Span span{.length = now - std::exchange(measured_at_, now)};
  // The rank could write anything there, so the sum may wrap round, and is believed within reason.
  std::uint64_t waited = 0;
  bool is_waiting = false;
  for (const auto& channel : channels_) {
    waited += static_cast<std::uint64_t>(channel->waited.load(std::memory_order_relaxed).count());
    is_waiting |= channel->waiting_cores.load().any();
  }
  const std::uint64_t more = waited - std::exchange(waited_, waited);
  span.waited = Duration(std::min<std::uint64_t>(more, span.length.count()));
  if (is_waiting && span.waited == 0ns) span.waited = span.length;
  if (!is_urgent && span.has_slack()) {
    last_.reset();
    return span;
  }

  const auto times = clock_.read();
  const auto before = std::exchange(last_, std::nullopt);
  if (times) last_ = {*times, time_on(process_clock_), cores.used_on(core_)};
  if (!times) watch_running_thread();
  if (!before || !last_) return std::nullopt;
  span.ran = times->ran - before->thread.ran;
  span.lost = times->kept_since(before->thread) - (last_->agent_used - before->agent_used);
  if (times->has_slept_since(before->thread)) span.lost = std::max(span.lost, 0ns);
  // Its other threads would follow it to any core.
  const Duration others_ran = last_->process_ran - before->process_ran - span.ran;
  span.lost -= std::clamp(others_ran, 0ns, std::max(span.lost, 0ns));
  if (span.ran == 0ns && !times->is_runnable && others_ran > span.length / 2)
    watch_running_thread();
  return span;
}

void MovableRank::watch_running_thread() {
  if (survey()) return;
  for (const pid_t thread : listed_) {
    CoreClock clock(process_, thread);
    if (!clock.read().value_or(CoreTimes{}).is_runnable) continue;
    watched_ = thread;
    clock_ = std::move(clock);
    return last_.reset();
  }
}

/// Couriers are left out, since each goes to the core of the agent's thread that needs it.
std::optional<ipc::CoreSet> MovableRank::survey() {
  listed_.clear();
  threads_.for_each([&](pid_t thread) {
    if (!is_courier(thread)) listed_.push_back(thread);
  });
  if (listed_.empty() || listed_.size() > most_threads) return ipc::CoreSet{};
  for (const pid_t thread : listed_) {
    if (const ipc::CoreSet cores = ipc::cores_of(thread); cores.any() && cores != core_)
      return cores;
  }
  const auto says_so = [](const auto& channel) { return channel->affinity.is_pinned != 0; };
  return std::ranges::any_of(channels_, says_so) ? std::optional{core_} : std::nullopt;
}

void MovableRank::begin_move(const ipc::CoreSet& to) {
  left_ = std::exchange(core_, to);
  has_moved_ = true;
  for (const auto& channel : channels_) {
    channel->affinity.left.store(left_);
    channel->affinity.taken.store(core_);
  }
  threads_.move(watched_, left_, core_);
}

/// The threads are listed again, as one that was started meanwhile has inherited the former core.
void MovableRank::end_move(const ipc::Cores& cores) {
  threads_.for_each([&](pid_t thread) {
    if (!is_courier(thread)) threads_.move(thread, left_, core_);
  });
  if (last_) last_->agent_used += cores.used_on(core_) - cores.used_on(left_);
}

void MovableRank::settle() {
  is_pinned = true;
  for (const auto& channel : channels_) channel->affinity.taken.store({});
}

bool MovableRank::is_courier(pid_t thread) const {
  return std::ranges::any_of(channels_, [&](const auto& channel) {
    return std::ranges::any_of(channel->errands, [&](const ipc::Errand& errand) {
      return errand.thread.load(std::memory_order_relaxed) == thread;
    });
  });
}

}  // namespace orrery::agent
