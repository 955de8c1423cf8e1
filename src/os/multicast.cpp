#include "os/multicast.hpp"

#include <fmt/format.h>
#include <net/if.h>

namespace orrery::os {
namespace {

/// Below the range from which Linux picks free ports.
constexpr std::uint16_t first_port = 24576;
constexpr std::uint16_t port_count = 8192;

template <typename Value>
bool set_option(const Descriptor& socket, int level, int option, const Value& value) {
  return ::setsockopt(socket.get(), level, option, &value, sizeof(value)) == 0;
}

/// In 239.255.0.0/16 or ff15::/16, which are set aside for use within one site.
Outcome<wire::NetworkAddress> group_address(std::uint64_t name, int family) {
  const auto port = first_port + (name >> 16) % port_count;
  return resolve(family == AF_INET
                     ? fmt::format("239.255.{}.{}:{}", (name >> 8 & 0xff) % 255, name & 0xff, port)
                     : fmt::format("[ff15::{:x}]:{}", name & 0xffff, port));
}

bool join_ipv4(const Descriptor& socket, const wire::NetworkAddress& group,
               const wire::NetworkAddress& local) {
  const auto host = [](const wire::NetworkAddress& address) {
    return std::bit_cast<std::array<in_addr, 4>>(address.host).back();
  };
  return set_option(socket, IPPROTO_IP, IP_MULTICAST_IF, host(local)) &&
         set_option(socket, IPPROTO_IP, IP_ADD_MEMBERSHIP, ip_mreq{host(group), host(local)});
}

bool join_ipv6(const Descriptor& socket, const wire::NetworkAddress& group,
               const wire::NetworkAddress& local) {
  for (const Interface& interface : list_interfaces()) {
    if (interface.address.host != local.host) continue;
    const ipv6_mreq request{std::bit_cast<in6_addr>(group.host),
                            ::if_nametoindex(interface.name.c_str())};
    return set_option(socket, IPPROTO_IPV6, IPV6_MULTICAST_IF, request.ipv6mr_interface) &&
           set_option(socket, IPPROTO_IPV6, IPV6_JOIN_GROUP, request);
  }
  return false;
}

}  // namespace

Outcome<MulticastGroup> MulticastGroup::join(std::uint64_t name,
                                             const wire::NetworkAddress& local) {
  const SocketAddress own(local);
  const auto address = group_address(name, own.family());
  if (!address) return tl::unexpected(address.error());
  const SocketAddress group(*address);
  Descriptor socket(::socket(own.family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const auto join = own.family() == AF_INET ? join_ipv4 : join_ipv6;
  // Several agents of one host may be members.
  if (!socket || !set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1) ||
      ::bind(socket.get(), group.get(), group.length()) != 0 || !join(socket, *address, local)) {
    const int error = errno;
    return system_failure("join the multicast group " + to_string(*address), error);
  }
  return MulticastGroup{std::move(socket), *address};
}

}  // namespace orrery::os
