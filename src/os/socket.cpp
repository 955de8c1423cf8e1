#include "os/socket.hpp"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <linux/filter.h>
#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <charconv>

#include "base/settings.hpp"

#include "wire/records.hpp"

namespace orrery::os {
namespace {

constexpr std::array<std::uint8_t, 12> ipv4_prefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
constexpr int socket_flags = SOCK_NONBLOCK | SOCK_CLOEXEC;
/// Room for a beat from every machine of a large job at once.
constexpr int datagram_buffer_bytes = 4 * mebibyte;

/// The kernel adds this to the round trip. It is two of its ticks or more, as it must be.
constexpr Duration least_retransmission_time = 8ms;
/// TCP_RTO_MIN_US, which Linux has from 6.15 and older headers lack.
constexpr int least_retransmission_option = 45;
constexpr int first_receive_window = 2 * mebibyte;

wire::NetworkAddress from_kernel(const sockaddr* kernel) {
  wire::NetworkAddress address;
  if (kernel->sa_family == AF_INET) {
    const auto* ipv4 = reinterpret_cast<const sockaddr_in*>(kernel);
    std::memcpy(address.host.data(), ipv4_prefix.data(), ipv4_prefix.size());
    std::memcpy(&address.host[ipv4_prefix.size()], &ipv4->sin_addr, sizeof(in_addr));
    address.port = ntohs(ipv4->sin_port);
  } else {
    const auto* ipv6 = reinterpret_cast<const sockaddr_in6*>(kernel);
    std::memcpy(address.host.data(), &ipv6->sin6_addr, sizeof(in6_addr));
    address.port = ntohs(ipv6->sin6_port);
  }
  return address;
}

void set_option(const Descriptor& socket, int level, int option, int value) {
  ::setsockopt(socket.get(), level, option, &value, sizeof(value));
}

/// This must come before the connection opens, and a listener passes it on to those it accepts. A
/// connection that has begun under BBR keeps its pacing timers, whatever it is switched to.
///
/// With the usual retransmission timer, the loss of a lone segment would cost 200 ms. But TCP also
/// halves its window for each such time that a connection rests, as a lane does between slices.
void tune(const Descriptor& socket, Traffic traffic) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  if (traffic == Traffic::messages)
    set_option(socket, IPPROTO_TCP, least_retransmission_option, least_retransmission_time / 1us);
  choose_congestion_control(socket, Path::sound);
}

Outcome<Descriptor> bind_at(const wire::NetworkAddress& address, int type) {
  const SocketAddress kernel(address);
  Descriptor socket(::socket(kernel.family(), type | socket_flags, 0));
  if (socket && type == SOCK_STREAM) set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (socket && kernel.family() == AF_INET6) set_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  if (!socket || ::bind(socket.get(), kernel.get(), kernel.length()) != 0) {
    const int error = errno;
    return system_failure("listen at " + to_string(address), error);
  }
  return socket;
}

Outcome<AgentSockets> open_on_card(const wire::NetworkAddress& address) {
  auto streams = listen_at(address);
  const auto bound = streams.and_then(local_address);
  if (!bound) return tl::unexpected(bound.error());
  return bind_at(*bound, SOCK_DGRAM).map([&](Descriptor datagrams) {
    set_option(datagrams, SOL_SOCKET, SO_RCVBUF, datagram_buffer_bytes);
    set_option(datagrams, SOL_SOCKET, SO_SNDBUF, datagram_buffer_bytes);
    return AgentSockets{std::move(*streams), std::move(datagrams), *bound};
  });
}

std::optional<std::size_t> moved(ssize_t result) {
  if (result > 0) return static_cast<std::size_t>(result);
  if (result < 0 && (errno == EAGAIN || errno == EINTR)) return 0;
  return std::nullopt;
}

template <typename Span, typename Call>
std::optional<std::size_t> move_parts(std::span<const Span> parts, Call call) {
  std::array<iovec, 4> vectors{};
  for (std::size_t index = 0; index < parts.size(); ++index) {
    vectors.at(index) = {const_cast<std::byte*>(parts[index].data()), parts[index].size()};
  }
  msghdr message{.msg_iov = vectors.data(), .msg_iovlen = parts.size()};
  return moved(call(&message));
}

template <typename Span, typename Move>
Outcome<> move_all(const Descriptor& socket, Span bytes, short events, Instant deadline,
                   Move move) {
  while (!bytes.empty()) {
    if (auto ready = await(socket, events, deadline); !ready) return ready;
    const auto count = move(bytes);
    if (!count) return failure("the connection was refused or closed");
    bytes = bytes.subspan(*count);
  }
  return {};
}

}  // namespace

bool is_ipv4(const wire::NetworkAddress& address) {
  return std::equal(ipv4_prefix.begin(), ipv4_prefix.end(), address.host.begin());
}

SocketAddress::SocketAddress(const wire::NetworkAddress& address) {
  if (is_ipv4(address)) {
    sockaddr_in ipv4{.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&ipv4.sin_addr, &address.host[ipv4_prefix.size()], sizeof(in_addr));
    std::memcpy(&storage_, &ipv4, sizeof(ipv4));
  } else {
    sockaddr_in6 ipv6{.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
    std::memcpy(&ipv6.sin6_addr, address.host.data(), sizeof(in6_addr));
    std::memcpy(&storage_, &ipv6, sizeof(ipv6));
  }
}

socklen_t SocketAddress::length() const {
  return family() == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
}

Outcome<wire::NetworkAddress> resolve(std::string_view text) {
  return resolve_all(text).map([](const auto& addresses) { return addresses.front(); });
}

Outcome<std::pair<std::string, std::uint16_t>> split_address(std::string_view text) {
  std::string_view host = text;
  std::uint16_t port = 0;
  const std::size_t colon = text.rfind(':');
  if (colon != std::string_view::npos && !text.ends_with(']')) {
    const char* end = text.data() + text.size();
    const auto [rest, error] = std::from_chars(text.data() + colon + 1, end, port);
    if (error != std::errc{} || rest != end) return failure("'{}' has no valid port", text);
    host = text.substr(0, colon);
  }
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return std::pair{std::string(host), port};
}

Outcome<std::vector<wire::NetworkAddress>> resolve_all(std::string_view text) {
  const auto parts = split_address(text);
  if (!parts) return tl::unexpected(parts.error());
  const auto& [host, port] = *parts;
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), nullptr, &hints, &found)) {
    return failure("cannot find the host '{}': {}", host, ::gai_strerror(error));
  }
  std::vector<wire::NetworkAddress> addresses;
  for (const addrinfo* entry = found; entry != nullptr; entry = entry->ai_next)
    addresses.emplace_back(from_kernel(entry->ai_addr)).port = port;
  ::freeaddrinfo(found);
  return addresses;
}

std::string to_string(const wire::NetworkAddress& address) {
  std::array<char, INET6_ADDRSTRLEN> host{};
  if (is_ipv4(address)) {
    ::inet_ntop(AF_INET, &address.host[ipv4_prefix.size()], host.data(), host.size());
    return fmt::format("{}:{}", host.data(), address.port);
  }
  ::inet_ntop(AF_INET6, address.host.data(), host.data(), host.size());
  return fmt::format("[{}]:{}", host.data(), address.port);
}

bool is_loopback(const wire::NetworkAddress& address) {
  if (is_ipv4(address)) return address.host[ipv4_prefix.size()] == IN_LOOPBACKNET;
  return std::memcmp(address.host.data(), &in6addr_loopback, address.host.size()) == 0;
}

Outcome<wire::NetworkAddress> local_address(const Descriptor& socket) {
  sockaddr_storage storage{};
  socklen_t length = sizeof(storage);
  auto* kernel = reinterpret_cast<sockaddr*>(&storage);
  if (::getsockname(socket.get(), kernel, &length) != 0) return system_failure("name a socket");
  return from_kernel(kernel);
}

Outcome<wire::NetworkAddress> source_towards(const wire::NetworkAddress& address) {
  const SocketAddress kernel(address);
  const Descriptor socket(::socket(kernel.family(), SOCK_DGRAM | socket_flags, 0));
  if (!socket || ::connect(socket.get(), kernel.get(), kernel.length()) != 0)
    return system_failure("find a route");
  return local_address(socket);
}

Outcome<wire::NetworkAddress> remote_address(const Descriptor& socket) {
  sockaddr_storage storage{};
  socklen_t length = sizeof(storage);
  auto* kernel = reinterpret_cast<sockaddr*>(&storage);
  if (::getpeername(socket.get(), kernel, &length) != 0) return system_failure("name a peer");
  return from_kernel(kernel);
}

std::vector<Interface> list_interfaces() {
  std::vector<Interface> interfaces;
  ifaddrs* list = nullptr;
  if (::getifaddrs(&list) != 0) return interfaces;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr != nullptr ? entry->ifa_addr->sa_family : AF_UNSPEC;
    if (family == AF_INET || family == AF_INET6)
      interfaces.push_back({entry->ifa_name, from_kernel(entry->ifa_addr), entry->ifa_flags});
  }
  ::freeifaddrs(list);
  return interfaces;
}

Outcome<Descriptor> reserve_port(const wire::NetworkAddress& host) {
  return bind_at(host, SOCK_STREAM);
}

Outcome<Descriptor> listen_at(const wire::NetworkAddress& address) {
  auto socket = bind_at(address, SOCK_STREAM);
  if (socket) tune(*socket, Traffic::messages);
  if (socket && ::listen(socket->get(), SOMAXCONN) != 0) return system_failure("listen");
  return socket;
}

Outcome<AgentSockets> open_agent_sockets(const wire::Cards& cards) {
  // A free TCP port may be taken for UDP, or on another card.
  for (int tries_left = cards.first().port == 0 ? 100 : 1;;) {
    auto sockets = open_on_card(cards.first());
    for (std::size_t card = 1; sockets && card < cards.size(); ++card) {
      auto further = open_on_card({cards.addresses[card].host, sockets->address.port});
      if (further)
        sockets->further.push_back(std::move(*further));
      else
        sockets = std::move(further);
    }
    if (sockets || --tries_left == 0) return sockets;
  }
}

wire::Cards cards_of(const AgentSockets& sockets) {
  wire::Cards cards = local_address(sockets.streams).value_or(wire::NetworkAddress{});
  for (const AgentSockets& further : sockets.further)
    cards.addresses.at(++cards.further) = cards_of(further).first();
  return cards;
}

Descriptor open_siding(const Descriptor& datagrams, std::uint32_t mark) {
  const auto address = local_address(datagrams);
  if (!address) return {};
  const SocketAddress kernel(*address);
  Descriptor siding(::socket(kernel.family(), SOCK_DGRAM | socket_flags, 0));
  // The first was bound without this, so the port is known to be nobody else's.
  set_option(datagrams, SOL_SOCKET, SO_REUSEPORT, 1);
  set_option(siding, SOL_SOCKET, SO_REUSEPORT, 1);
  set_option(siding, SOL_SOCKET, SO_RCVBUF, datagram_buffer_bytes);

  // The result picks a socket, in the order of binding. A datagram that is too short gives 0.
  std::array<sock_filter, 4> steps{{BPF_STMT(BPF_LD | BPF_B | BPF_ABS, mark),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, 0, 1),
                                    BPF_STMT(BPF_RET | BPF_K, 0), BPF_STMT(BPF_RET | BPF_K, 1)}};
  const sock_fprog program{steps.size(), steps.data()};
  const bool steered = ::bind(siding.get(), kernel.get(), kernel.length()) == 0 &&
                       ::setsockopt(siding.get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program,
                                    sizeof(program)) == 0;
  return steered ? std::move(siding) : Descriptor{};
}

Descriptor open_beside(const Descriptor& datagrams) {
  auto address = local_address(datagrams);
  if (!address) return {};
  address->port = 0;
  auto socket = bind_at(*address, SOCK_DGRAM);
  return socket ? std::move(*socket) : Descriptor{};
}

Outcome<Descriptor> dial(const wire::NetworkAddress& address) {
  return dial_from({}, address);
}

Outcome<Descriptor> dial_from(wire::NetworkAddress from, const wire::NetworkAddress& address,
                              Traffic traffic) {
  const SocketAddress kernel(address);
  Descriptor socket(::socket(kernel.family(), SOCK_STREAM | socket_flags, 0));
  if (socket) tune(socket, traffic);
  if (socket && from.host != wire::NetworkAddress{}.host && is_ipv4(from) == is_ipv4(address) &&
      is_loopback(from) == is_loopback(address)) {
    from.port = 0;
    const SocketAddress source(from);
    // The port is then chosen with the target in mind, so each can serve many connections.
    set_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    if (::bind(socket.get(), source.get(), source.length()) != 0) {
      const int error = errno;
      return system_failure("connect from " + to_string(from), error);
    }
  }
  if (!socket ||
      (::connect(socket.get(), kernel.get(), kernel.length()) != 0 && errno != EINPROGRESS)) {
    const int error = errno;
    return system_failure("connect to " + to_string(address), error);
  }
  return socket;
}

bool is_refused(const wire::NetworkAddress& address, Instant deadline) {
  const auto socket = dial(address);
  if (!socket || !await(*socket, POLLOUT, deadline)) return false;
  int error = 0;
  socklen_t length = sizeof(error);
  return ::getsockopt(socket->get(), SOL_SOCKET, SO_ERROR, &error, &length) == 0 &&
         error == ECONNREFUSED;
}

Descriptor accept_from(const Descriptor& listener) {
  return Descriptor(::accept4(listener.get(), nullptr, nullptr, socket_flags));
}

/// Receivers pace the bulk themselves. On a sound path, BBR's pacing would only add timers, and its
/// pauses to measure the path would hold a transfer up for 200 ms. Only reno is open to every user.
void choose_congestion_control(const Descriptor& socket, Path path) {
  static const bool keeps_the_hosts =
      Settings::from_environment().value_or(Settings{}).host_congestion_control;
  const auto choose = [&](std::string_view name) {
    return ::setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
  };
  if (keeps_the_hosts) return;
  if (path == Path::lossy) {
    choose("bbr");
  } else if (!choose("cubic")) {
    choose("reno");
  }
}

void set_low_water_mark(const Descriptor& socket, std::size_t bytes) {
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(bytes));
}

/// SO_RCVBUF is capped low, and would end the kernel's own tuning. Making room for a low-water mark
/// has neither fault, and the room outlasts the mark.
void widen_receive_window(const Descriptor& socket) {
  set_low_water_mark(socket, first_receive_window);
  set_low_water_mark(socket, 1);
}

void set_keepalive(const Descriptor& socket, bool is_on) {
  for (const int time : {TCP_KEEPIDLE, TCP_KEEPINTVL}) set_option(socket, IPPROTO_TCP, time, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, is_on ? 1 : 0);
}

std::size_t segment_size(const Descriptor& socket) {
  int size = 0;
  socklen_t length = sizeof(size);
  ::getsockopt(socket.get(), IPPROTO_TCP, TCP_MAXSEG, &size, &length);
  return size;
}

std::optional<std::size_t> undelivered_bytes(const Descriptor& socket) {
  int bytes = 0;
  return ::ioctl(socket.get(), SIOCOUTQ, &bytes) == 0 ? std::optional{bytes} : std::nullopt;
}

void abort_on_close(const Descriptor& socket) {
  const linger none{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &none, sizeof(none));
}

std::optional<std::size_t> send_some(const Descriptor& socket, ByteView bytes, int flags) {
  return moved(::send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL | flags));
}

std::optional<std::size_t> receive_some(const Descriptor& socket, ByteSpan bytes) {
  return moved(::recv(socket.get(), bytes.data(), bytes.size(), 0));
}

std::optional<std::size_t> send_parts(const Descriptor& socket, std::span<const ByteView> parts,
                                      int flags) {
  return move_parts(parts, [&](msghdr* message) {
    return ::sendmsg(socket.get(), message, MSG_NOSIGNAL | flags);
  });
}

std::optional<std::size_t> receive_parts(const Descriptor& socket,
                                         std::span<const ByteSpan> parts) {
  return move_parts(parts, [&](msghdr* message) { return ::recvmsg(socket.get(), message, 0); });
}

Outcome<> await(const Descriptor& socket, short events, Instant deadline) {
  pollfd watched{socket.get(), events, 0};
  for (Instant now = Clock::now(); now < deadline; now = Clock::now()) {
    const auto patience = std::min<Duration>(deadline - now, 1h) / 1ms + 1;
    if (::poll(&watched, 1, static_cast<int>(patience)) > 0) return {};
  }
  return failure("the other side did not answer in time");
}

Outcome<> send_all(const Descriptor& socket, ByteView bytes, Instant deadline) {
  return move_all(socket, bytes, POLLOUT, deadline,
                  [&](ByteView rest) { return send_some(socket, rest); });
}

Outcome<> receive_all(const Descriptor& socket, ByteSpan bytes, Instant deadline) {
  return move_all(socket, bytes, POLLIN, deadline,
                  [&](ByteSpan rest) { return receive_some(socket, rest); });
}

Outcome<std::vector<std::byte>> receive_reply(const Descriptor& socket, Instant deadline) {
  constexpr std::uint64_t reply_limit = 64 * mebibyte;
  constexpr std::string_view damaged = "the agent's answer was damaged on its way";
  wire::RecordHeader header;
  auto received = receive_all(socket, writable_bytes_of(header), deadline);
  if (!received) return tl::unexpected(received.error());
  if (!header.has_sound_length()) return failure("{}", damaged);
  if (header.length > reply_limit) return failure("the agent's answer is too long");
  std::vector<std::byte> bytes(header.length);
  received = receive_all(socket, bytes, deadline);
  if (!received) return tl::unexpected(received.error());
  if (!header.matches(bytes)) return failure("{}", damaged);
  return bytes;
}

}  // namespace orrery::os
