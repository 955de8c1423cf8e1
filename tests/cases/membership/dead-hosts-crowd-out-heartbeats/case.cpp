// Sends what an agent would in three seconds to each of 50 absent hosts, and then ten datagrams to
// a socket that listens.
#include <poll.h>

#include "os/datagrams.hpp"

using namespace orrery;
using namespace orrery::os;

int main(int count, char** arguments) {
  const Secret secret("the secret of this case");
  const wire::NetworkAddress host = resolve(arguments[1]).value();
  AgentSockets near = open_agent_sockets(host).value();
  AgentSockets far = open_agent_sockets(host).value();
  const int usual_limit = 212992;
  ::setsockopt(near.datagrams.get(), SOL_SOCKET, SO_SNDBUF, &usual_limit, sizeof(usual_limit));
  const Datagrams sender(std::move(near.datagrams), secret);
  const Datagrams listener(std::move(far.datagrams), secret);

  const std::array<std::byte, 128> heartbeat{};
  for (int sent = 0; count == 2 && sent < 50 * 20; ++sent) {
    wire::NetworkAddress absent = far.address;
    absent.host.back() = 100 + sent % 50;
    sender.send(absent, heartbeat);
  }
  for (int sent = 0; sent < 10; ++sent) sender.send(far.address, heartbeat);

  int arrived = 0;
  pollfd watched{listener.socket().get(), POLLIN, 0};
  while (arrived < 10 && ::poll(&watched, 1, 5000) > 0)
    listener.receive([&](ByteView) { ++arrived; });
  fmt::print("{}: {} of 10 heartbeats reached a live machine\n", arrived == 10 ? "held" : "broken",
             arrived);
}
