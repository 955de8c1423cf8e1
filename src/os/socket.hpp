// TCP and UDP sockets. None of them blocks, and none survives an exec.
#pragma once

#include <netinet/in.h>

#include <string>
#include <string_view>
#include <vector>

#include "base/descriptor.hpp"
#include "base/time.hpp"
#include "wire/cards.hpp"

namespace orrery::os {

/// A NetworkAddress as the kernel wants it.
class SocketAddress {
 public:
  explicit SocketAddress(const wire::NetworkAddress& address);
  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage_); }
  [[nodiscard]] socklen_t length() const;
  [[nodiscard]] int family() const { return storage_.ss_family; }

 private:
  sockaddr_storage storage_{};
};

/// Reads "HOST", "HOST:PORT" or "[IPV6]:PORT", and looks the host up.
Outcome<wire::NetworkAddress> resolve(std::string_view text);
/// The same, with all of its addresses. There is at least one.
Outcome<std::vector<wire::NetworkAddress>> resolve_all(std::string_view text);
/// The host and port in such a text. Nothing is looked up.
Outcome<std::pair<std::string, std::uint16_t>> split_address(std::string_view text);
std::string to_string(const wire::NetworkAddress& address);
bool is_loopback(const wire::NetworkAddress& address);
bool is_ipv4(const wire::NetworkAddress& address);
Outcome<wire::NetworkAddress> local_address(const Descriptor& socket);
/// This host's address on the route to that one. Nothing is sent.
Outcome<wire::NetworkAddress> source_towards(const wire::NetworkAddress& address);
/// Fails unless the socket is connected.
Outcome<wire::NetworkAddress> remote_address(const Descriptor& socket);

struct Interface {
  std::string name;
  wire::NetworkAddress address;
  unsigned flags = 0;
};
/// An entry for each address of this host.
std::vector<Interface> list_interfaces();

/// Keeps a free port from everybody who asks for any. One who names it can still listen there.
Outcome<Descriptor> reserve_port(const wire::NetworkAddress& host);
/// Port 0 picks a free port.
Outcome<Descriptor> listen_at(const wire::NetworkAddress& address);

/// An agent's two sockets, which share a port number.
struct AgentSockets {
  Descriptor streams;
  Descriptor datagrams;
  wire::NetworkAddress address;
  std::vector<AgentSockets> further;  ///< Those of further cards, at the same port.
};
Outcome<AgentSockets> open_agent_sockets(const wire::Cards& cards);
wire::Cards cards_of(const AgentSockets& sockets);
/// A second socket at the same port, to which the kernel steers the datagrams whose byte at `mark`
/// is not 0. All go to the first again once it is closed, or if the kernel refuses, which leaves it
/// empty.
Descriptor open_siding(const Descriptor& datagrams, std::uint32_t mark);
/// A datagram socket at any free port of the same host. Empty if the system refuses.
Descriptor open_beside(const Descriptor& datagrams);

struct Route {
  wire::NetworkAddress from;  ///< A wildcard leaves it to the kernel.
  wire::NetworkAddress to;
};

/// What the dialler is going to send.
enum class Traffic : std::uint8_t { messages, slices };

/// The connection may still be under way. Its failure then shows in the first read or write.
Outcome<Descriptor> dial(const wire::NetworkAddress& address);
/// The same from that host, unless it is a wildcard, or of another family or scope. Where routes go
/// by the source, only this takes the way of the datagrams from there.
Outcome<Descriptor> dial_from(wire::NetworkAddress from, const wire::NetworkAddress& address,
                              Traffic traffic = Traffic::messages);
/// Whether the host says in time that nothing listens there. Silence proves nothing.
bool is_refused(const wire::NetworkAddress& address, Instant deadline);
/// Empty if nobody is waiting.
Descriptor accept_from(const Descriptor& listener);

enum class Path : std::uint8_t { sound, lossy };
/// It does nothing if the settings, or the host, allow no better one.
void choose_congestion_control(const Descriptor& socket, Path path);

/// The socket polls as readable only with so many bytes, unless it is full or has ended.
void set_low_water_mark(const Descriptor& socket, std::size_t bytes);

/// Spares a new connection the several round trips in which the kernel would grow its receive
/// buffer. That is only a limit, and takes no memory until bytes wait unread.
void widen_receive_window(const Descriptor& socket);

/// Whether the kernel asks the other one for an acknowledgement after each second of silence.
void set_keepalive(const Descriptor& socket, bool is_on);

/// The most that one packet of the connection carries.
std::size_t segment_size(const Descriptor& socket);

/// What has been sent, and is not yet acknowledged, or for a local socket not yet read.
std::optional<std::size_t> undelivered_bytes(const Descriptor& socket);

/// Has closing reset the connection, rather than go on sending.
void abort_on_close(const Descriptor& socket);

/// How many bytes moved: 0 if the socket isn't ready, and nothing if the connection has ended.
std::optional<std::size_t> send_some(const Descriptor& socket, ByteView bytes, int flags = 0);
std::optional<std::size_t> receive_some(const Descriptor& socket, ByteSpan bytes);
/// The same for up to four parts in a row, which must not all be empty.
std::optional<std::size_t> send_parts(const Descriptor& socket, std::span<const ByteView> parts,
                                      int flags = 0);
std::optional<std::size_t> receive_parts(const Descriptor& socket, std::span<const ByteSpan> parts);

/// For set-up code and tools, which can afford to wait. `events` are those of poll.
Outcome<> await(const Descriptor& socket, short events, Instant deadline);
Outcome<> send_all(const Descriptor& socket, ByteView bytes, Instant deadline);
Outcome<> receive_all(const Descriptor& socket, ByteSpan bytes, Instant deadline);
/// An agent's table or snapshot: one checked record. Fails if that has been damaged.
Outcome<std::vector<std::byte>> receive_reply(const Descriptor& socket, Instant deadline);

}  // namespace orrery::os
