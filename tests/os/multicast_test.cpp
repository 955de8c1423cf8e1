#include "os/multicast.hpp"

#include <gtest/gtest.h>
#include <poll.h>

#include "base/secret.hpp"
#include "os/datagrams.hpp"

namespace orrery::os {
namespace {

TEST(MulticastGroup, ReachesTheMembersOfThatGroupAlone) {
  const auto name = random_value<std::uint64_t>();
  const auto join = [](std::uint64_t group, const char* host) {
    return MulticastGroup::join(group, resolve(host).value()).value();
  };
  MulticastGroup sender = join(name, "127.0.0.2");
  const MulticastGroup member = join(name, "127.0.0.3");
  const MulticastGroup outsider = join(name ^ 1, "127.0.0.3");

  Datagrams(std::move(sender.socket), Secret("a phrase")).send(sender.address, bytes_of(name));
  EXPECT_TRUE(await(member.socket, POLLIN, Clock::now() + 1min));
  EXPECT_FALSE(await(outsider.socket, POLLIN, Clock::now() + 10ms));
}

}  // namespace
}  // namespace orrery::os
