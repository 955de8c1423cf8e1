// How the ranks of a simulated world behave, and how often their system calls fail.
#pragma once

#include "base/time.hpp"

namespace orrery::sim {

/// By default a rank polls without a break, nothing between it and its agent takes any time, and
/// nothing fails.
struct RankShape {
  std::uint32_t first_ring_after = 8;  ///< As in `core::RankEngine::Options`.
  Duration command_delay{};            ///< The longest that a command is on its way to the agent.
  Duration wake_delay{};               ///< The longest that a thread takes to run once it is woken.
  /// If not, the application computes or waits after each call, and falls asleep if it waits long.
  bool always_polls = true;

  // These are in percent.
  std::uint64_t computing = 0;   ///< Of the calls and wake-ups, those after which it computes.
  std::uint64_t unmappable = 0;  ///< Of the attempts to create, hand over or map a ring.
  std::uint64_t unreadable = 0;  ///< Of the pairs, those whose receiver may not read the sender.
  /// Of the copies between ranks, those in the middle of which the other rank acts. A sender then
  /// withdraws its offer, and a receiver reads its rings and reports.
  std::uint64_t interruptions = 0;
};

}  // namespace orrery::sim
