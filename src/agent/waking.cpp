#include "agent/waking.hpp"

#include <linux/sock_diag.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>

namespace orrery::agent {
namespace {

constexpr Duration look_interval = 5ms;

}  // namespace

bool has_lost_datagrams(net::Backend& backend) {
  // The kernel drops a datagram that doesn't fit, and charges each for more than its length.
  constexpr std::uint32_t room_for_one = 4 * kibibyte;
  return std::ranges::any_of(backend.datagram_sockets(), [](const Descriptor* socket) {
    std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
    socklen_t length = sizeof(memory);
    ::getsockopt(socket->get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &length);
    return memory[SK_MEMINFO_DROPS] > 0 &&
           memory[SK_MEMINFO_RMEM_ALLOC] + room_for_one > memory[SK_MEMINFO_RCVBUF];
  });
}

void see_through(core::Awakening& awakening, net::Backend& backend, Duration behind) {
  std::vector<std::pair<wire::NetworkAddress, Descriptor>> calls;
  while (true) {
    // This comes first, so that no answer is missed for a delay of this thread's own.
    const Instant now = Clock::now() - behind;
    backend.divert_datagrams([&](ByteView datagram) { awakening.receive(datagram); });
    for (const auto& [host, call] : calls) {
      if (os::remote_address(call)) awakening.note_host(host);
    }
    if (awakening.is_settled(now)) return;
    for (const wire::NetworkAddress& host : awakening.ask(Clock::now() - behind)) {
      for (const os::Route& route : backend.routes_to(host)) {
        if (auto call = os::dial_from(route.from, route.to)) {
          os::abort_on_close(calls.emplace_back(host, std::move(*call)).second);
        } else if (errno == EMFILE) {
          awakening.note_host(host);  // This agent's shortage says nothing against that machine.
        }
      }
    }
    std::ignore = os::await(*backend.datagram_sockets()[0], POLLIN, Clock::now() + look_interval);
  }
}

}  // namespace orrery::agent
