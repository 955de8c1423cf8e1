#include "os/socket_owner.hpp"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <thread>

#include "os/socket.hpp"

namespace orrery::os {
namespace {

void expect_owner_known_while_open() {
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

TEST(SocketOwner, IsKnownOnlyWhileTheOtherEndIsOpen) {
  expect_owner_known_while_open();
}

TEST(SocketOwner, IsKnownWithoutNetlinkToo) {
  const std::jthread filtered([] {
    auto steps = std::to_array<sock_filter>(
        {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_socket, 0, 3),
         BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args)),
         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, AF_NETLINK, 0, 1),
         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPROTONOSUPPORT),
         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)});
    const sock_fprog filter{steps.size(), steps.data()};
    ASSERT_EQ(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
    ASSERT_EQ(::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), 0);
    expect_owner_known_while_open();
  });
}

}  // namespace
}  // namespace orrery::os
