// The one clock, the one source of chance and the one verdict of a simulated run.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <map>
#include <queue>
#include <string>
#include <utility>

#include "base/pool.hpp"
#include "sim/world/random.hpp"

namespace orrery::sim {

/// Orders things that happen at the same instant. 0 is before everything.
using Step = std::uint64_t;
using Action = std::function<void()>;

inline double seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

class Timeline {
 public:
  Timeline(std::uint64_t seed, bool verbose) : random(seed), verbose_(verbose) {}

  [[nodiscard]] Instant now() const { return now_; }
  Step step() { return ++last_step_; }

  void at(Instant when, Action action) {
    const PoolIndex index = actions_.add({});
    actions_[index] = std::move(action);
    due_.push({std::max(when, now_), step(), index});
  }
  void after(Duration delay, Action action) { at(now_ + delay, std::move(action)); }

  /// Stops early at a violation.
  void run_for(Duration duration) {
    const Instant end = now_ + duration;
    while (!due_.empty() && due_.top().when <= end && violation_.empty()) {
      const Due next = due_.top();
      due_.pop();
      now_ = next.when;
      const Action action = std::exchange(actions_[next.action], nullptr);
      actions_.remove(next.action);
      action();
    }
    now_ = end;
  }

  /// Keeps the first violation only, since the rest tend to follow from it.
  template <typename... Arguments>
  void require(bool holds, fmt::format_string<Arguments...> otherwise, Arguments&&... arguments) {
    if (holds || !violation_.empty()) return;
    violation_ = fmt::format(otherwise, std::forward<Arguments>(arguments)...);
    trace("VIOLATION {}", violation_);
  }
  [[nodiscard]] const std::string& violation() const { return violation_; }

  /// A promise has been broken in just the way that the open case `bug` shows. That fails the run
  /// too, but doesn't stop it, or a known bug would hide the others.
  void show_open_bug(std::string_view bug, std::string_view how) {
    const auto [entry, first] = open_bugs_.emplace(bug, fmt::format("{} (open: {})", how, bug));
    if (first) trace("VIOLATION {}", entry->second);
  }
  /// How each has first shown, by its name.
  [[nodiscard]] const std::map<std::string_view, std::string>& open_bugs() const {
    return open_bugs_;
  }

  template <typename... Arguments>
  void trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!verbose_) return;
    fmt::print("{:10.6f} {}\n", seconds(now_.time_since_epoch()),
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  Random random;

 private:
  struct Due {
    Instant when;
    Step step;
    PoolIndex action;
    bool operator>(const Due& other) const {
      return when != other.when ? when > other.when : step > other.step;
    }
  };

  bool verbose_;
  Instant now_;
  Step last_step_ = 0;
  std::priority_queue<Due, std::vector<Due>, std::greater<>> due_;
  Pool<Action> actions_;
  std::string violation_;
  std::map<std::string_view, std::string> open_bugs_;
};

}  // namespace orrery::sim
