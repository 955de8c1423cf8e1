// What the launchers of a job under `recover` must all learn of its team. They may have lost their
// hub by then, or never had one, so the agents carry it too.
#pragma once

#include <array>
#include <cstdint>

namespace orrery::wire {

/// The greatest that any process has told of is the job's.
enum class TeamFate : std::uint8_t {
  running,
  given_up,  ///< By some process. The others may be carrying on.
  failed,    ///< As the members have agreed.
  finished,
};

/// A packet between an agent and its owner, beside those of wire/job_table.hpp. Each says it
/// whenever it changes.
struct TeamNews {
  TeamFate fate{};
  /// From the owner: ranks that have heard of the finish still run. Nobody would repeat their work.
  std::uint8_t does_last_work = 0;
  /// From the agent: a machine was lost while it did such work. Until the job's end it may return.
  std::uint8_t last_work_is_lost = 0;
  std::array<std::uint8_t, 2>
      unused{};  ///< Makes its length differ from that of the other packets.

  friend bool operator==(const TeamNews&, const TeamNews&) = default;
};

}  // namespace orrery::wire
