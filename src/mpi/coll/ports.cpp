// Keeps other hosts away from the ports of Open MPI's TCP transport.
//
// That transport listens on every interface, believes any caller, and blocks its rank on one that
// sends half a greeting. No setting changes that.
#include "mpi/coll/component.hpp"

#include <sys/socket.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>

#include "mpi/coll/address_filter.hpp"
#include "mpi/modex.hpp"
#include "mpi/open_mpi.hpp"

namespace orrery::mpi {
namespace {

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
