#include "os/datagrams.hpp"

#include <gmock/gmock.h>
#include <poll.h>

#include <thread>

namespace orrery::os {
namespace {

TEST(Datagrams, OneVisitTakesTheBeatsOfManyMachines) {
  constexpr int machines = 125;
  AgentSockets sockets = open_agent_sockets(resolve("127.0.0.1:0").value()).value();
  const Datagrams datagrams(std::move(sockets.datagrams), Secret("a phrase"));
  for (int machine = 0; machine < machines; ++machine) {
    datagrams.send(sockets.address, bytes_of(machine));
  }
  // Loopback delivers at once, unless the kernel is too busy.
  std::this_thread::sleep_for(200ms);
  ASSERT_TRUE(await(datagrams.socket(), POLLIN, Clock::now() + 1min));

  int heard = 0;
  datagrams.receive([&](ByteView) { ++heard; });
  EXPECT_EQ(heard, machines);
}

AgentSockets on_loopback() {
  return resolve("127.0.0.1").and_then(open_agent_sockets).value();
}

TEST(Datagrams, OnlyThoseProvedWithTheSameSecretArrive) {
  AgentSockets sockets = on_loopback();
  const Datagrams receiver(std::move(sockets.datagrams), Secret("right"));
  const Datagrams member(on_loopback().datagrams, Secret("right"));
  const Datagrams stranger(on_loopback().datagrams, Secret("wrong"));

  stranger.send(sockets.address, std::vector<std::byte>(1));
  member.send(sockets.address, std::vector<std::byte>(Datagrams::length_limit + 1));
  member.send(sockets.address, std::vector<std::byte>(Datagrams::length_limit));
  std::vector<std::size_t> lengths;
  while (lengths.empty() && await(receiver.socket(), POLLIN, Clock::now() + 1min)) {
    receiver.receive([&](ByteView bytes) { lengths.push_back(bytes.size()); });
  }
  EXPECT_THAT(lengths, testing::ElementsAre(Datagrams::length_limit));
}

using Pair = std::array<std::uint8_t, 2>;

Pair next_at(const Datagrams& datagrams) {
  std::vector<Pair> arrived;
  if (await(datagrams.socket(), POLLIN, Clock::now() + 10s))
    datagrams.receive([&](ByteView bytes) { arrived.push_back(take<Pair>(bytes).value()); });
  return arrived.size() == 1 ? arrived.front() : Pair{};
}

TEST(Datagrams, MarkedOnesGoToTheSidingForAsLongAsItIsOpen) {
  constexpr Pair plain{1, 0};
  constexpr Pair marked{0, 7};
  for (const char* host : {"127.0.0.1", "[::1]"}) {
    auto sockets = resolve(host).and_then(open_agent_sockets);
    if (!sockets && host[0] == '[') continue;
    const Datagrams datagrams(std::move(sockets.value().datagrams), Secret("a phrase"));
    // An agent's successor inherits the first socket, and opens a siding of its own.
    for (int agent = 0; agent < 2; ++agent) {
      {
        const Datagrams siding = datagrams.siding(1);
        datagrams.send(sockets->address, bytes_of(marked));
        datagrams.send(sockets->address, bytes_of(plain));
        EXPECT_EQ(next_at(datagrams), plain) << host;
        EXPECT_EQ(next_at(siding), marked) << host;
      }
      datagrams.send(sockets->address, bytes_of(marked));
      EXPECT_EQ(next_at(datagrams), marked) << host;
    }
  }
}

TEST(Datagrams, ASidingDoesNotLetAnotherAgentHaveThePort) {
  AgentSockets sockets = on_loopback();
  const Descriptor siding = open_siding(sockets.datagrams, 0);
  ASSERT_TRUE(siding);
  sockets.streams = {};
  EXPECT_FALSE(open_agent_sockets(sockets.address));
}

}  // namespace
}  // namespace orrery::os
