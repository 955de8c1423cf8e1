// Why an agent has given a machine up, so that a person can tell a dead one from a slow one.
#pragma once

#include <optional>

#include "base/time.hpp"
#include "wire/identity.hpp"

namespace orrery::core {

enum class Evidence : std::uint8_t {
  lease_ended,
  no_connection,  ///< No stream or lane has got anything through.
  black_hole,
  told,  ///< The machine has given this one up.
  broken_stream,
};

struct Loss {
  wire::AgentId agent;
  Evidence evidence{};
  std::optional<Duration> silent_for;      ///< Since its last datagram, if one has ever come.
  std::optional<Duration> unanswered_for;  ///< Since the last ping that it has answered was sent.
  std::uint32_t unanswered_pings = 0;
  bool was_connected = false;
  Duration stream_stalled_for{};
  Duration own_pause{};  ///< This agent's longest gap between two ticks, within the deadline.
};

}  // namespace orrery::core
