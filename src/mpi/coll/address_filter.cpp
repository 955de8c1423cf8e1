#include "mpi/coll/address_filter.hpp"

#include <ifaddrs.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <cstring>
#include <vector>

namespace orrery::mpi {
namespace {

/// Loads the source address from the packet's header, and compares it with each of the others.
std::vector<sock_filter> compile(std::uint32_t family, const std::set<HostAddress>& addresses) {
  const std::uint32_t word_count = family == AF_INET ? 1 : 4;
  const std::uint32_t source = SKF_NET_OFF + (family == AF_INET ? 12 : 8);
  std::vector<sock_filter> program;
  for (std::uint32_t word = 0; word < word_count; ++word) {
    program.push_back(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, source + 4 * word));
    program.push_back(BPF_STMT(BPF_ST, word));
  }
  for (const HostAddress& address : addresses) {
    if (address.family != family) continue;
    for (std::uint32_t word = 0; word < word_count; ++word) {
      const auto to_next_address = static_cast<std::uint8_t>(2 * (word_count - word) - 1);
      program.push_back(BPF_STMT(BPF_LD | BPF_MEM, word));
      program.push_back(
          {BPF_JMP | BPF_JEQ | BPF_K, 0, to_next_address, ntohl(address.words[word])});
    }
    program.push_back(BPF_STMT(BPF_RET | BPF_K, UINT32_MAX));
  }
  program.push_back(BPF_STMT(BPF_RET | BPF_K, 0));
  return program;
}

}  // namespace

std::set<HostAddress> addresses_of_this_host() {
  std::set<HostAddress> addresses;
  ifaddrs* list = nullptr;
  if (::getifaddrs(&list) != 0) return addresses;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr) continue;
    HostAddress address{entry->ifa_addr->sa_family};
    if (address.family == AF_INET) {
      address.words[0] = reinterpret_cast<const sockaddr_in*>(entry->ifa_addr)->sin_addr.s_addr;
    } else if (address.family == AF_INET6) {
      const in6_addr& bytes = reinterpret_cast<const sockaddr_in6*>(entry->ifa_addr)->sin6_addr;
      std::memcpy(address.words.data(), &bytes, sizeof(bytes));
    } else {
      continue;
    }
    addresses.insert(address);
  }
  ::freeifaddrs(list);
  return addresses;
}

bool admit_only(int socket, const std::set<HostAddress>& addresses) {
  std::uint32_t family = 0;
  socklen_t length = sizeof(family);
  ::getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &family, &length);
  std::vector<sock_filter> program = compile(family, addresses);
  const sock_fprog filter{static_cast<std::uint16_t>(program.size()), program.data()};
  if (program.size() <= BPF_MAXINSNS &&
      ::setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)) == 0) {
    return true;
  }
  admit_all(socket);
  return false;
}

void admit_all(int socket) {
  const int unused = 0;
  ::setsockopt(socket, SOL_SOCKET, SO_DETACH_FILTER, &unused, sizeof(unused));
}

}  // namespace orrery::mpi
