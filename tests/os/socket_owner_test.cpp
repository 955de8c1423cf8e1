#include "os/socket_owner.hpp"

#include <gtest/gtest.h>
#include <poll.h>

#include "os/socket.hpp"

namespace orrery::os {
namespace {

TEST(SocketOwner, IsKnownOnlyWhileTheOtherEndIsOpen) {
  const Instant deadline = Clock::now() + 1min;
  const Descriptor listener = resolve("127.0.0.1:0").and_then(listen_at).value();
  EXPECT_TRUE(can_find_socket_owners(listener.get()));
  Descriptor caller = local_address(listener).and_then(dial).value();
  ASSERT_TRUE(await(listener, POLLIN, deadline));
  const Descriptor connection = accept_from(listener);
  EXPECT_EQ(user_at_other_end(connection.get()), ::geteuid());

  caller = {};
  ASSERT_TRUE(await(connection, POLLIN, deadline));
  EXPECT_EQ(user_at_other_end(connection.get()), std::nullopt);
}

}  // namespace
}  // namespace orrery::os
