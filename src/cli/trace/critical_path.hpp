// Finds what each step of a traced job waited for, by critical path analysis (Yang and Miller). The
// path starts at the rank that ended the step last, and goes back in time. Wherever that rank
// waited for a peer that had not yet posted its part, the path goes over to the peer.
#pragma once

#include "cli/trace/recording.hpp"

namespace orrery::cli {

/// Endpoints whose n-th marks end the same step. Each has made at least one.
using Series = std::vector<Incarnation>;

/// Lays the marks of a job's endpoints over each other, and gives the series in order of time. Each
/// generation of a team has endpoints of its own, and so is a series.
std::vector<Series> find_series(const Recording& recording);

/// The time that a step's critical path spent on one rank, or between two, for one kind of reason.
struct Delay {
  enum class Kind : std::uint8_t {
    compute,     ///< The rank was not in a wait.
    late_post,   ///< It was not in a wait, while a sender waited for it to post a receive.
    network,     ///< Both ends had posted a transfer between machines.
    local,       ///< Both ends had posted a transfer within a machine.
    untraced,    ///< The rank waited for a peer whose machine has no part in the recording.
    other_wait,  ///< The rank was in a wait that no recorded transfer ended.
  };

  Kind kind{};
  Rank rank;
  std::int64_t length = 0;  ///< In nanoseconds.
  /// Of the longest stretch: the transfer that was awaited, or the one whose post was. May be null.
  const Transfer* transfer = nullptr;
};

/// A step ends when the last rank has marked its end, and the next one begins then.
struct Step {
  std::size_t number = 0;  ///< From 1.
  std::int64_t length = 0;
  std::vector<Delay> delays;  ///< Longest first. Their lengths add up to the step's.
};

/// Only steps that a whole series of endpoints has ended are found. They point into the recording.
std::vector<Step> find_steps(const Recording& recording);

}  // namespace orrery::cli
