// Keeps other hosts away from the ports of Open MPI's TCP transport.
//
// That transport listens on every interface, believes any caller, and blocks its rank on one that
// sends half a greeting. No setting changes that.
#include "mpi/coll/component.hpp"

#include <ifaddrs.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <set>
#include <vector>

#include "mpi/modex.hpp"
#include "mpi/open_mpi.hpp"

namespace orrery::mpi {
namespace {

/// Has the kernel drop what comes to a socket from any but the given addresses.
struct HostAddress {
  std::uint32_t family = 0;
  std::array<std::uint32_t, 4> words{};  ///< In network order. IPv4 has only the first.

  friend auto operator<=>(const HostAddress&, const HostAddress&) = default;
};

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

/// Those of every interface.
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

void admit_all(int socket) {
  const int unused = 0;
  ::setsockopt(socket, SOL_SOCKET, SO_DETACH_FILTER, &unused, sizeof(unused));
}

/// Replaces any earlier filter. If the kernel refuses, as for too many addresses, none is left.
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

constexpr const char* addresses_key = "orrery.host.addresses";

int socket_option(int socket, int name) {
  int value = 0;
  socklen_t length = sizeof(value);
  return ::getsockopt(socket, SOL_SOCKET, name, &value, &length) == 0 ? value : 0;
}

struct Listener {
  int socket;
  const void* handler;
};

/// Those in Open MPI's event loop, and so none of the program's own.
std::vector<Listener> find_listeners() {
  std::vector<Listener> listeners;
  const auto examine = [](const event_base* /*loop*/, const event* watched, void* found) {
    const int socket = event_get_fd(watched);
    if ((event_get_events(watched) & EV_READ) != 0 && socket_option(socket, SO_ACCEPTCONN) != 0 &&
        socket_option(socket, SO_PROTOCOL) == IPPROTO_TCP) {
      static_cast<std::vector<Listener>*>(found)->push_back(
          {socket, reinterpret_cast<const void*>(event_get_callback(watched))});
    }
    return 0;
  };
  event_base_foreach_event(opal_sync_event_base, examine, &listeners);
  return listeners;
}

/// Empty if any rank's are unknown.
std::set<HostAddress> addresses_of_job() {
  std::set<HostAddress> addresses;
  for (int rank = 0; rank < world_size(); ++rank) {
    const auto bytes = look_up(addresses_key, rank);
    if (!bytes || bytes->empty() || bytes->size() % sizeof(HostAddress) != 0) return {};
    std::vector<HostAddress> listed(bytes->size() / sizeof(HostAddress));
    std::memcpy(listed.data(), bytes->data(), bytes->size());
    addresses.insert(listed.begin(), listed.end());
  }
  return addresses;
}

}  // namespace

/// No rank knows these ports yet, so whoever has connected is a stranger.
void shut_ports() {
  const std::vector<Listener> listeners = find_listeners();
  if (!listeners.empty()) {
    prove_greetings(listeners[0].handler);
  } else if (OMPI_MAJOR_VERSION >= 5) {
    // Its transports start later, and are part of this function's library.
    prove_greetings(reinterpret_cast<const void*>(opal_progress));
  }
  for (const auto& [listener, handler] : listeners) {
    admit_only(listener, {});
    for (int stranger = 0; (stranger = ::accept(listener, nullptr, nullptr)) >= 0;)
      ::close(stranger);
  }
  const std::set<HostAddress> own = addresses_of_this_host();
  const std::vector listed(own.begin(), own.end());
  publish(addresses_key, std::as_bytes(std::span(listed)));
}

/// The ranks connect only after they have met once more.
void open_ports_to_job() {
  const std::vector<Listener> listeners = find_listeners();
  const std::set<HostAddress> job =
      listeners.empty() ? std::set<HostAddress>{} : addresses_of_job();
  if (job.empty()) stop_proving_greetings();
  bool guarded = true;
  for (const auto& [listener, handler] : listeners) {
    if (job.empty()) admit_all(listener);
    guarded &= !job.empty() && admit_only(listener, job);
  }
  if (!guarded && !greetings_are_proved() && OMPI_PROC_MY_NAME->vpid == 0) {
    std::fputs("orrery: any host can reach the ports of Open MPI's TCP transport\n", stderr);
  }
}

}  // namespace orrery::mpi
