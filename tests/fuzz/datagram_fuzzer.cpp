// Datagrams from someone without the secret, who has seen a real one.
#include <poll.h>

#include <vector>

#include "fuzz/input.hpp"
#include "os/datagrams.hpp"
#include "os/socket_pair.hpp"

namespace orrery::fuzz {
namespace {

std::vector<std::byte> overhear(const Secret& secret, ByteView content) {
  static const auto tap = os::resolve("127.0.0.1").and_then(os::open_agent_sockets).value();
  os::Datagrams(Descriptor(::dup(tap.datagrams.get())), secret).send(tap.address, content);
  require(os::await(tap.datagrams, POLLIN, Clock::now() + 1min).has_value(),
          "a datagram crosses loopback");
  std::vector<std::byte> bytes(2 * os::Datagrams::length_limit);
  bytes.resize(os::receive_some(tap.datagrams, bytes).value());
  return bytes;
}

}  // namespace

void run(Input input) {
  static const Secret secret("fuzz");
  const ByteView content = input.bytes(input.below(256) * 4);
  const std::vector<std::byte> real = overhear(secret, content);

  test::SocketPair sockets(SOCK_DGRAM);
  const os::Datagrams datagrams(std::move(sockets.near), secret);
  for (int round = 0; round < 8; ++round) {
    std::vector<std::byte> forged = real;
    if (input.one_in(2)) forged.resize(input.below(256) * input.among({1, 8}));
    input.spoil(forged, 2);
    ::send(sockets.far.get(), forged.data(), forged.size(), 0);

    bool accepted = false;
    datagrams.receive([&](ByteView bytes) {
      require(std::ranges::equal(bytes, content), "what is accepted is what was proved");
      accepted = true;
    });
    require(accepted == (forged == real), "only the real datagram is accepted");
  }
}

}  // namespace orrery::fuzz
