#include "net/bulk/lane_watch.hpp"

#include "base/proc_files.hpp"

namespace orrery::net {
namespace {

/// One wait for a courier is shorter than the time between two looks.
constexpr int least_looks_asleep = 2;

pid_t own_thread() {
  thread_local const pid_t id = ::gettid();
  return id;
}

}  // namespace

void LaneWatch::enter(const std::shared_ptr<Lane>& lane) {
  const std::lock_guard lock(mutex_);
  turns_.push_back({own_thread(), lane});
}

void LaneWatch::leave() {
  const std::lock_guard lock(mutex_);
  std::erase_if(turns_, [](const Turn& turn) { return turn.thread == own_thread(); });
}

bool LaneWatch::has_turns() const {
  const std::lock_guard lock(mutex_);
  return !turns_.empty();
}

std::vector<LaneWatch::Stuck> LaneWatch::look(Instant now) {
  if (now < next_look()) return {};
  looked_at_ = now;
  std::unique_lock lock(mutex_);
  const std::vector<Turn> turns = turns_;
  lock.unlock();

  std::vector<Stuck> stuck;
  auto last = std::exchange(sightings_, {});
  for (const auto& [thread, lane] : turns) {
    if (lane->is_closed()) continue;
    Sighting& sighting = sightings_[thread] = {lane->number(), lane->steps()};
    const Sighting& before = last[thread];
    if (before.lane != sighting.lane || before.step != sighting.step) continue;
    // A thread that only waits for a core is runnable.
    const char state = proc::state_in(proc::open("/proc/self/task/{}/stat", thread));
    sighting.asleep = before.asleep + (state != 0 && state != 'R' ? 1 : 0);
    if (sighting.asleep >= least_looks_asleep)
      stuck.push_back({lane, sighting.asleep * look_interval});
  }
  return stuck;
}

}  // namespace orrery::net
