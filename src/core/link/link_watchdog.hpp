// Finds the links that make no progress although their machines answer heartbeats.
//
// In each tick it times every link's control stream, lanes and dial, and probes a quiet link that
// an operation waits for. It has Links replace a connection that seems stuck, and give the machine
// up if new connections get nothing through either, and no knock is answered.
#pragma once

#include "core/link/links.hpp"

namespace orrery::core {

class LinkWatchdog {
 public:
  LinkWatchdog(Environment& environment, Directory& directory, Links& links, LinkObserver& observer)
      : environment_(environment), directory_(directory), links_(links), observer_(observer) {}

  /// `elapsed` leaves out this machine's own pauses, which have taken `missed`.
  void tick(Duration elapsed, Duration missed);

 private:
  void time_idleness(Machine& machine, Duration elapsed, Duration missed);
  void knock_if_in_doubt(Machine& machine);
  [[nodiscard]] bool is_excused_by_knocks(const Machine& machine) const;
  void watch_damage(Machine& machine);
  void watch_for_black_hole(Machine& machine, Duration elapsed);
  void ask_for_pong(Machine& machine);
  bool dial_was_swallowed(Machine& machine);
  void probe_if_idle(Machine& machine, Duration gap);
  bool probe_is_undelivered(Machine& machine);
  bool stream_crawls(Machine& machine);
  void time_stall(Machine& machine, Duration elapsed, Duration missed);
  void watch_lanes(Machine& machine, Duration elapsed);
  [[nodiscard]] bool may_be_behind(const Machine& machine) const;
  bool waits_only_for_agent(const Machine& machine);
  void watch_progress(Machine& machine, Duration elapsed, Duration missed);

  Environment& environment_;
  Directory& directory_;
  Links& links_;
  LinkObserver& observer_;
  Instant turn_at_;
  bool is_turn_ = false;
};

}  // namespace orrery::core
