#pragma once

#include <cstdint>

namespace orrery::wire {

/// How a machine's processor cores are divided between its ranks and its agent. Whoever starts the
/// agent decides this, and the agent tells the ranks.
enum class CoreLayout : std::uint8_t {
  unknown,  ///< The kernel places the agent's threads, and nobody polls.
  full,     ///< A rank computes on each of the agent's cores.
  spare,    ///< The agent has cores to itself, so both it and the ranks may poll.
};

}  // namespace orrery::wire
