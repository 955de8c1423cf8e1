// A multicast group, on the network interface that has a given address.
#pragma once

#include "os/socket.hpp"

namespace orrery::os {

struct MulticastGroup {
  /// Members that pass the same `name` join the same group. What they send to it leaves through the
  /// interface of their own `local` address, and crosses no router.
  static Outcome<MulticastGroup> join(std::uint64_t name, const wire::NetworkAddress& local);

  Descriptor socket;  ///< Sends to the group and receives from it, its own datagrams included.
  wire::NetworkAddress address;
};

}  // namespace orrery::os
