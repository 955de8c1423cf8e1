// How late each start that this agent has met may really have taken its seat.
//
// Starts are ordered by the job's age, which is too low wherever a clock has stood still. That
// shows later, as a jump of the age. If the jumps could put a start after one with a higher seat,
// and that one knew nothing of it, then nobody can tell which of the two is the later.
#pragma once

#include <map>

#include "core/membership/heartbeat_writer.hpp"

namespace orrery::core {

class SeatBounds {
 public:
  explicit SeatBounds(const HeartbeatWriter& heartbeat_writer)
      : heartbeat_writer_(heartbeat_writer) {}

  /// For each heartbeat that the holder of a place addresses to this agent.
  void note(const wire::Heartbeat& heartbeat);
  /// Whether the sender of the heartbeat, whose agent id is the higher, may be older than `holder`.
  [[nodiscard]] bool may_precede(const wire::Heartbeat& claim, const wire::AgentId& holder) const;

 private:
  struct Bound {
    Duration seated_at{};
    /// The jumps of that start's age before the two met, less those of this agent's until then.
    Duration jumps{};
  };

  const HeartbeatWriter& heartbeat_writer_;
  std::map<wire::MachineId, Bound> bounds_;  ///< At most one for each machine of the job.
};

}  // namespace orrery::core
