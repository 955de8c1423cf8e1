// Packets and descriptors between processes of one machine. Names are abstract, so no file is
// ever left behind.
#pragma once

#include <string_view>
#include <vector>

#include "base/descriptor.hpp"
#include "base/time.hpp"

namespace orrery::ipc {

// A local socket to which another user may have sent something.
//
// Whoever closes such a socket closes the descriptors in its queue too, and one of those may be a
// TCP socket that lingers for as long as its sender likes. Any user can reach an abstract name, so
// this goes for a listener with connections in its backlog, and for any connection to a stranger.

/// Doesn't wait for what is in the socket's queue. The socket may stay open for a moment longer.
void close_without_waiting(Descriptor socket);
/// The same for many open sockets, at about the cost of one.
void close_without_waiting(std::vector<Descriptor> sockets);

/// Closes in that way.
class PublicSocket : public Descriptor {
 public:
  PublicSocket() = default;
  explicit PublicSocket(Descriptor socket) : Descriptor(std::move(socket)) {}
  PublicSocket(PublicSocket&&) noexcept = default;
  PublicSocket& operator=(PublicSocket other) noexcept {
    std::swap<Descriptor>(*this, other);
    return *this;
  }
  ~PublicSocket() { close_without_waiting(Descriptor(release())); }
};

/// Fails if the name is taken, which makes it an election as well.
Outcome<Descriptor> listen_locally(std::string_view name);
/// The socket blocks. Refuses a listener that belongs to another user. If the listener's backlog
/// is full, waits for `patience`, where zero means for ever.
Outcome<Descriptor> connect_locally(std::string_view name, Duration patience = {});

/// The process at the other end, provided that it runs as this user.
Outcome<pid_t> trusted_peer(const Descriptor& socket);
/// The next caller of this user's, and its process. Turning strangers away takes a thread, so it is
/// done for many at a time, or a flood of them would hold up the ranks that queue behind.
std::pair<Descriptor, pid_t> accept_past_strangers(const Descriptor& listener);

Outcome<> send_packet(const Descriptor& socket, ByteView packet,
                      std::span<const int> descriptors = {});
/// Fills all of `packet`, and returns the descriptors that came with it.
Outcome<std::vector<Descriptor>> receive_packet(const Descriptor& socket, ByteSpan packet);

}  // namespace orrery::ipc
