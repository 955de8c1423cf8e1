// Packets and descriptors between processes of one machine. Names are abstract, so no file is
// ever left behind.
#pragma once

#include <string_view>
#include <vector>

#include "base/descriptor.hpp"
#include "base/time.hpp"

namespace orrery::ipc {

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
