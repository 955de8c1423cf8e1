#include "os/socket_owner.hpp"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>
#include <bit>
#include <cstring>
#include <fstream>
#include <sstream>

#include "base/descriptor.hpp"

namespace orrery::os {
namespace {

/// One end of a connection, in network byte order.
struct End {
  std::uint8_t family = AF_UNSPEC;
  std::uint16_t port = 0;
  in6_addr host{};  ///< An IPv4 address takes the first four bytes.
};

/// `name_end` is getsockname or getpeername. If it fails, the result matches no socket.
End find_end(int socket, decltype(&::getsockname) name_end) {
  sockaddr_in6 address{};
  socklen_t length = sizeof(address);
  if (name_end(socket, reinterpret_cast<sockaddr*>(&address), &length) != 0) return {};
  if (address.sin6_family == AF_INET6) return {AF_INET6, address.sin6_port, address.sin6_addr};
  sockaddr_in ipv4{};
  std::memcpy(&ipv4, &address, sizeof(ipv4));
  End end{AF_INET, ipv4.sin_port};
  std::memcpy(&end.host, &ipv4.sin_addr, sizeof(ipv4.sin_addr));
  return end;
}

/// The kernel's record of the socket at `own` that is connected to `other`, or else listens there.
std::optional<inet_diag_msg> ask_by_netlink(const End& own, const End& other) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{{.nlmsg_len = sizeof(request),
             .nlmsg_type = SOCK_DIAG_BY_FAMILY,
             .nlmsg_flags = NLM_F_REQUEST},
            {.sdiag_family = own.family,
             .sdiag_protocol = IPPROTO_TCP,
             .id = {.idiag_sport = own.port,
                    .idiag_dport = other.port,
                    .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  std::memcpy(request.body.id.idiag_src, &own.host, sizeof(own.host));
  std::memcpy(request.body.id.idiag_dst, &other.host, sizeof(other.host));

  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } reply{};
  // The kernel answers within the call that asks.
  const Descriptor kernel(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  const bool answered = ::send(kernel.get(), &request, sizeof(request), 0) == sizeof(request) &&
                        ::recv(kernel.get(), &reply, sizeof(reply), MSG_DONTWAIT) == sizeof(reply);
  if (!answered || reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) return std::nullopt;
  return reply.body;
}

std::string as_listed(const End& end, std::uint8_t family) {
  const auto words = std::bit_cast<std::array<std::uint32_t, 4>>(end.host);
  const std::span host(words.data(), family == AF_INET ? 1 : words.size());
  return fmt::format("{:08X}:{:04X}", fmt::join(host, ""), ntohs(end.port));
}

/// The same from a list that every kernel has, but that is as long as the host has sockets.
std::optional<inet_diag_msg> find_in_list(const End& own, const End& other) {
  const std::string ends = as_listed(own, own.family) + " " + as_listed(other, own.family);
  std::ifstream list(own.family == AF_INET ? "/proc/net/tcp" : "/proc/net/tcp6");
  for (std::string line; std::getline(list, line);) {
    const std::size_t at = line.find(ends);
    if (at == std::string::npos) continue;
    std::istringstream fields(line.substr(at + ends.size()));
    inet_diag_msg record{};
    unsigned state = 0;
    std::string unused;
    fields >> std::hex >> state >> unused >> unused >> unused >> std::dec >> record.idiag_uid >>
        unused >> record.idiag_inode;
    record.idiag_state = static_cast<std::uint8_t>(state);
    return record;
  }
  return std::nullopt;
}

/// A kernel that doesn't even know `socket` itself lacks CONFIG_INET_DIAG.
std::optional<inet_diag_msg> look_up(int socket, const End& own, const End& other) {
  const bool answers =
      ask_by_netlink(find_end(socket, ::getsockname), find_end(socket, ::getpeername)).has_value();
  if (answers) return ask_by_netlink(own, other);
  // The kernel may skip a line while other sockets come and go.
  for (int tries = 0; tries < 4; ++tries) {
    if (const auto record = find_in_list(own, other)) return record;
  }
  return std::nullopt;
}

std::optional<inet_diag_msg> find_other_end(int connection) {
  const auto record =
      look_up(connection, find_end(connection, ::getpeername), find_end(connection, ::getsockname));
  // A closed socket is reported as root's.
  if (!record || record->idiag_state != TCP_ESTABLISHED || record->idiag_inode == 0) {
    return std::nullopt;
  }
  return record;
}

}  // namespace

std::optional<uid_t> user_at_other_end(int connection) {
  const auto record = find_other_end(connection);
  return record ? std::optional(record->idiag_uid) : std::nullopt;
}

std::optional<ino_t> inode_at_other_end(int connection) {
  const auto record = find_other_end(connection);
  return record ? std::optional<ino_t>(record->idiag_inode) : std::nullopt;
}

bool can_find_socket_owners(int listener) {
  return look_up(listener, find_end(listener, ::getsockname), {}).has_value();
}

}  // namespace orrery::os
