// The cores that the agent may work on, and how much time it has taken from the rank on each.
//
// A step is as slow as its slowest rank. So the agent's work goes to a core that no rank needs if
// there is one, and otherwise to the core whose rank has lost the least time so far.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "ipc/core_set.hpp"
#include "wire/core_layout.hpp"

namespace orrery::ipc {

/// The control thread adds cores and says which are idle. Any thread may call the rest.
class Cores {
 public:
  /// A place in this table, which is not the kernel's number for the core.
  using Index = std::size_t;

  /// What work on a core costs the ranks. Only the order of two costs has a meaning.
  using Cost = Duration;
  /// The cost of a core that must be left to its rank.
  static constexpr Cost unavailable = Cost::max();

  /// `own` are the cores that the agent was started on.
  Cores(wire::CoreLayout layout, const ipc::CoreSet& own);

  [[nodiscard]] wire::CoreLayout layout() const { return layout_; }
  [[nodiscard]] Index size() const { return size_.load(std::memory_order_acquire); }

  /// Whether there are enough spare cores that the agent never takes one from a computing rank.
  [[nodiscard]] bool are_enough() const { return enough_.load(std::memory_order_relaxed); }

  /// Whether so many ranks may wait at once that even short slices are worth spreading over their
  /// cores. That gained with eight, and lost with two.
  [[nodiscard]] bool has_many_to_borrow() const {
    return layout_ == wire::CoreLayout::full && size() >= 8;
  }

  /// Whether there are so many ranks that they wait for the control thread more than they lose to
  /// it. It then pauses less, and ranks give way further. That gained with sixteen.
  [[nodiscard]] bool is_large_machine() const {
    return layout_ == wire::CoreLayout::full && (size() >= 16 || std::getenv("X_LARGE"));
  }
  /// How many steps nicer than the agent a rank should be, if they share a core. Five leave it a
  /// quarter of a core that the agent wants all of. With less, it can be kept waiting for a
  /// transfer's whole deadline, unless the agent has many other cores to move to.
  [[nodiscard]] int rank_niceness() const { return is_large_machine() ? 10 : 5; }

  /// Adds the cores of a rank that has attached, where the agent was started on others.
  void add_rank(const ipc::CoreSet& cores);
  /// Takes the cores on which a rank is waiting in the library.
  void set_waiting(const ipc::CoreSet& cores);

  [[nodiscard]] bool is_idle(Index core) const {
    return cores_[core].idle.load(std::memory_order_relaxed);
  }
  [[nodiscard]] Cost cost_of(Index core) const;
  /// How far a core may be ahead of the cheapest before it is worth leaving for that one. A move
  /// costs a wake-up and a cold cache, and a lead costs the step once, at its end. So it grows with
  /// what the ranks have lost since one of them last waited.
  [[nodiscard]] Cost lead() const;
  /// Records that the agent has used this much CPU time on the core.
  void charge(Index core, Duration time);
  /// For a thread that stays on the core, and charges nothing as it runs only when that is lent.
  void add_resident(Index core);
  /// All that the agent has used of these cores, whether or not their ranks were waiting.
  [[nodiscard]] Duration used_on(const ipc::CoreSet& cores) const;

  /// The core that the calling thread runs on, if it is in this table.
  [[nodiscard]] std::optional<Index> index_here() const;
  /// The kernel's number for the core, unless the kernel is left to choose one.
  [[nodiscard]] std::optional<unsigned> number_of(Index core) const {
    if (cores_[core].number == any_core) return std::nullopt;
    return cores_[core].number;
  }
  /// Confines the calling thread to the core, unless the kernel is left to place it.
  void move_to(Index core) const;

  /// Where the engine runs. Copy workers keep off that core.
  std::atomic<Index> control = 0;
  /// Until then, the engine needs so much of its core that even a machine of two can't share it.
  std::atomic<Instant> control_busy_until{};
  /// Which cores have a copy worker at work. The control thread keeps off those likewise.
  void set_copying(Index core, bool copying) {
    cores_[core].copying.store(copying, std::memory_order_relaxed);
  }
  [[nodiscard]] bool is_copying(Index core) const {
    return cores_[core].copying.load(std::memory_order_relaxed);
  }

 private:
  static constexpr int any_core = -1;

  struct alignas(cache_line_bytes) Core {
    int number = any_core;
    bool has_rank = false;
    std::atomic<bool> idle = true;
    std::atomic<bool> copying = false;
    std::atomic<Duration> taken{};
    std::atomic<Duration::rep> used = 0;
    std::atomic<clockid_t> resident = 0;
  };

  void add(int number, bool has_rank);

  const wire::CoreLayout layout_;
  std::vector<Core> cores_;  ///< Never resized, so that other threads can read it.
  std::atomic<Index> size_ = 0;
  ipc::CoreSet known_;
  std::size_t spare_count_ = 0;
  std::atomic<bool> enough_ = false;
  std::atomic<Duration> most_taken_{};
  std::atomic<Duration> most_taken_at_wait_{};  ///< When a rank was last seen waiting.
};

/// The cores that a process may run on, or for 0 the calling thread.
ipc::CoreSet cores_of(pid_t process);

}  // namespace orrery::ipc
