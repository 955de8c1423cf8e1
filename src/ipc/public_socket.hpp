// A local socket to which another user may have sent something.
//
// Whoever closes such a socket closes the descriptors in its queue too, and one of those may be a
// TCP socket that lingers for as long as its sender likes. Any user can reach an abstract name, so
// this goes for a listener with connections in its backlog, and for any connection to a stranger.
#pragma once

#include <vector>

#include "base/descriptor.hpp"

namespace orrery::ipc {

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

}  // namespace orrery::ipc
