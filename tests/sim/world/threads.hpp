// Decides when a simulated rank looks at its rings, by the rules of rank::Session.
//
//   the application:      computing <--> polling <--> asleep
//   the progress thread:  ticking <--> asleep
//
// A real sleeper also wakes by itself now and then. This one doesn't, so a lost wake-up shows.
#pragma once

#include "sim/world/rank_shape.hpp"
#include "sim/world/timeline.hpp"
#include "wire/rank_status.hpp"

namespace orrery::sim {

class Library;

class Threads {
 public:
  Threads(Timeline& timeline, const RankShape& shape, Library& library);

  [[nodiscard]] const wire::RankStatus& status() const { return status_; }

  /// The application has returned from a call.
  void note_call();
  /// After any call of the engine.
  void note_work();
  /// A request has finished, or a peer's standing has changed.
  void note_news();
  /// Somebody may have written to memory that this rank polls.
  void note_write();
  /// Wakes the application if it is asleep.
  void wake_waiter();
  /// Wakes the progress thread.
  void ring_doorbell();
  /// The other ranks take this one for gone from now on.
  void end() { status_.thread = 0; }

 private:
  enum class Application : std::uint8_t { computing, polling, asleep };

  void choose_what_to_do();
  void become(Application next);
  void poll();
  void fall_asleep();

  void run_progress_thread_after(Duration delay);
  void run_progress_thread();
  void finish_background_work(bool had_traffic);

  void announce(std::uint32_t sleeper, bool asleep);
  /// Runs `step` after the delay, or as soon after that as the process runs.
  void after(Duration delay, Action step);
  Duration wake_delay() { return timeline_.random.up_to(shape_.wake_delay); }

  wire::RankStatus status_{};
  Timeline& timeline_;
  const RankShape& shape_;
  Library& library_;

  Application application_ = Application::computing;
  std::uint64_t application_turn_ = 0;  ///< A timer of an earlier turn is void.
  bool poll_scheduled_ = false;

  std::uint64_t progress_turn_ = 0;
  bool rung_ = false;
  bool copying_ = false;   ///< Whether the progress thread is between two slices.
  bool has_news_ = false;  ///< Since its last tick.
};

}  // namespace orrery::sim
