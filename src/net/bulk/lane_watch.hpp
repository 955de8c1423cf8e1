// Finds the lanes whose threads sleep in a rank's memory, and so keep other slices waiting.
#pragma once

#include <memory>

#include "base/proc_files.hpp"
#include "net/bulk/lane.hpp"

namespace orrery::net {

class LaneWatch {
 public:
  static constexpr Duration look_interval = 10ms;

  struct Stuck {
    std::shared_ptr<Lane> lane;
    Duration time;  ///< For which it has been found asleep in its step.
  };

  /// For the thread that takes a turn, before and after it.
  void enter(const std::shared_ptr<Lane>& lane) {
    const std::lock_guard lock(mutex_);
    turns_.push_back({own_thread(), lane});
  }

  void leave() {
    const std::lock_guard lock(mutex_);
    std::erase_if(turns_, [](const Turn& turn) { return turn.thread == own_thread(); });
  }

  [[nodiscard]] bool has_turns() const {
    const std::lock_guard lock(mutex_);
    return !turns_.empty();
  }

  [[nodiscard]] Instant next_look() const { return looked_at_ + look_interval; }

  /// For the control thread. Nothing unless a look is due.
  std::vector<Stuck> look(Instant now) {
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

 private:
  /// One wait for a courier is shorter than the time between two looks.
  static constexpr int least_looks_asleep = 2;

  static pid_t own_thread() {
    thread_local const pid_t id = ::gettid();
    return id;
  }

  struct Turn {
    pid_t thread = 0;
    std::shared_ptr<Lane> lane;
  };
  struct Sighting {
    std::uint64_t lane = 0;
    std::uint64_t step = 0;
    int asleep = 0;  ///< At how many looks.
  };

  mutable AdaptiveMutex mutex_;  ///< Guards the turns.
  std::vector<Turn> turns_;
  absl::flat_hash_map<pid_t, Sighting> sightings_;  ///< Of the last look, by thread.
  Instant looked_at_;
};

}  // namespace orrery::net
