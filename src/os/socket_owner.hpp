// Asks the kernel which user holds a TCP socket of this host. It does for loopback connections what
// SO_PEERCRED does for Unix sockets.
#pragma once

#include <sys/types.h>

#include <optional>

namespace orrery::os {

/// The user who holds the other end of the connection. Empty if that end is on another host, or if
/// it has been closed, after which the kernel no longer knows whose it was.
std::optional<uid_t> user_at_other_end(int connection);
/// By this the other end can be found among a process's descriptors.
std::optional<ino_t> inode_at_other_end(int connection);

/// Whether this kernel answers such questions, as tried on a listening socket.
bool can_find_socket_owners(int listener);

}  // namespace orrery::os
