// Waits for descriptors and timers, and calls back. A turn costs the same however many there are.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "base/descriptor.hpp"
#include "base/time.hpp"

namespace orrery::launch {

class EventLoop {
 public:
  using Action = std::function<void()>;

  EventLoop();

  /// Calls `action` while the descriptor is readable. The call may be spurious.
  void watch(const Descriptor& descriptor, Action action);
  /// Whether to call it also while the descriptor is writable.
  void watch_writability(const Descriptor& descriptor, bool wanted);
  /// Must come before the descriptor is closed.
  void forget(const Descriptor& descriptor);

  void after(Duration delay, Action action);
  /// Runs `action` in a later turn. The only call that other threads may make.
  void post(Action action);

  /// Fails at once if the system has refused a descriptor that the loop needs or was to watch.
  Outcome<> run_until(const std::function<bool()>& done);
  [[nodiscard]] const Outcome<>& health() const { return health_; }

 private:
  void control(int operation, const Descriptor& target, unsigned events);
  [[nodiscard]] int patience_milliseconds() const;
  void run_due_timers();
  void run_posted();

  Outcome<> health_;
  Descriptor poller_;
  std::unordered_map<int, Action> watchers_;
  std::multimap<Instant, Action> timers_;
  Descriptor doorbell_;
  std::mutex posted_mutex_;
  std::vector<Action> posted_;
};

}  // namespace orrery::launch
