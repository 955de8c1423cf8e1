
#include <gtest/gtest.h>
#include <poll.h>

#include "base/secret.hpp"
#include "ipc/local_socket.hpp"
#include "os/socket.hpp"

namespace orrery::ipc {
namespace {

/// A caller has sent the last descriptor of a TCP socket, whose closing waits for a minute.
class LingeringGift : public testing::Test {
 protected:
  void SetUp() override {
    const Descriptor gift = os::local_address(sink).and_then(os::dial).value();
    ASSERT_TRUE(os::await(gift, POLLOUT, Clock::now() + 1min));
    const std::vector<std::byte> bytes(mebibyte);
    while (os::send_some(gift, bytes).value() > 0) continue;
    const linger lingering{.l_onoff = 1, .l_linger = 60};
    ASSERT_EQ(::setsockopt(gift.get(), SOL_SOCKET, SO_LINGER, &lingering, sizeof(lingering)), 0);
    ASSERT_TRUE(send_packet(caller, bytes_of('x'), std::array{gift.get()}));
  }

  void expect_a_prompt_close(Descriptor socket) const {
    const Instant deadline = Clock::now() + 30s;
    { const PublicSocket closing(std::move(socket)); }
    EXPECT_TRUE(os::await(caller, POLLRDHUP, deadline));
  }

  const std::string name = fmt::format("orrery-test-{}", random_value<std::uint64_t>());
  const Descriptor sink = os::resolve("127.0.0.1").and_then(os::listen_at).value();
  Descriptor listener = listen_locally(name).value();
  const Descriptor caller = connect_locally(name).value();
};

TEST_F(LingeringGift, DoesNotHoldUpTheClosingOfItsConnection) {
  expect_a_prompt_close(os::accept_from(listener));
}

TEST_F(LingeringGift, DoesNotHoldUpTheClosingOfManyConnections) {
  std::vector<Descriptor> callers;
  std::vector<Descriptor> sockets;
  for (int count = 0; count < 3; ++count) {
    callers.push_back(connect_locally(name).value());
    sockets.push_back(os::accept_from(listener));
  }
  const Instant deadline = Clock::now() + 30s;
  close_without_waiting(std::move(sockets));
  EXPECT_TRUE(os::await(caller, POLLRDHUP, deadline));
  EXPECT_TRUE(os::await(callers[1], POLLRDHUP, deadline));
}

TEST_F(LingeringGift, DoesNotHoldUpTheClosingOfTheListener) {
  expect_a_prompt_close(std::move(listener));
}

}  // namespace
}  // namespace orrery::ipc
