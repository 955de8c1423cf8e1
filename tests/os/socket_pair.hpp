#pragma once

#include <sys/socket.h>

#include <array>

#include "base/descriptor.hpp"
#include "base/invariant.hpp"

namespace orrery::test {

/// Two connected sockets that don't block.
struct SocketPair {
  explicit SocketPair(int type = SOCK_STREAM) {
    std::array<int, 2> ends{};
    ORRERY_INVARIANT(::socketpair(AF_UNIX, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()) ==
                     0);
    near = Descriptor(ends[0]);
    far = Descriptor(ends[1]);
  }

  Descriptor near;
  Descriptor far;
};

}  // namespace orrery::test
