// Has the kernel drop what comes to a socket from any but the given addresses.
#pragma once

#include <array>
#include <cstdint>
#include <set>

namespace orrery::mpi {

struct HostAddress {
  std::uint32_t family = 0;
  std::array<std::uint32_t, 4> words{};  ///< In network order. IPv4 has only the first.

  friend auto operator<=>(const HostAddress&, const HostAddress&) = default;
};

/// Those of every interface.
std::set<HostAddress> addresses_of_this_host();

/// Replaces any earlier filter. If the kernel refuses, as for too many addresses, none is left.
bool admit_only(int socket, const std::set<HostAddress>& addresses);
void admit_all(int socket);

}  // namespace orrery::mpi
