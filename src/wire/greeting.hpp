// What the dialler of a TCP connection says once both sides have proved the secret.
#pragma once

#include "wire/identity.hpp"

namespace orrery::wire {

enum class Purpose : std::uint32_t {
  control,   ///< The answer is a Hello, and then frames flow both ways.
  bulk,      ///< Slices flow from the dialler.
  table,     ///< The answer is a 64-bit length, and the agent's current JobTable.
  meeting,   ///< Between launchers, at start-up.
  snapshot,  ///< The answer is a 64-bit length, and a Snapshot.
  direct,    ///< Each agent hands it to an endpoint. The Hello has only its id, as `connection`.
  knock,     ///< It only shows that the path is open. See os/handshake.hpp.
};

/// Where one side of a link stands. Positions count the bytes of a control stream, and carry on
/// across connections and epochs.
struct Hello {
  std::uint32_t epoch = 0;         ///< Rises whenever either side gives the other up.
  std::uint32_t connection = 0;    ///< Rises with every dial. Bulk lanes belong to one connection.
  std::uint64_t epoch_start = 0;   ///< Where the speaker's stream began in this epoch.
  std::uint64_t acknowledged = 0;  ///< How far the speaker has seen its stream acknowledged.
  std::uint64_t received = 0;      ///< How far the speaker has read the other's stream.
  /// How many of the hearer's endpoints the speaker has evicted while out of touch. It has failed
  /// all that it sent them past `acknowledged`. Their Slots come first on a control connection.
  std::uint64_t evicted = 0;
  /// The speaker has so many bytes of the frame at `received`, which began to come in that
  /// connection. They count unless the hearer has voided frames in a later one.
  std::uint32_t kept = 0;
  std::uint32_t kept_since = 0;
  std::uint32_t voided_in = 0;  ///< The last connection before which it had frames to void.
  std::uint32_t unused = 0;
};

/// Only `control`, `bulk`, `direct` and `knock` use more than the purpose.
struct Greeting {
  Purpose purpose{};
  SharedSettings settings;  ///< The dialler's. The acceptor hangs up unless its own are equal.
  AgentId dialler;
  Incarnation wanted;  ///< The agent that the dialler means to reach.
  Hello hello;
};
static_assert(Plain<Greeting>);

}  // namespace orrery::wire
