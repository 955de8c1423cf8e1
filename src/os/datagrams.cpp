#include "os/datagrams.hpp"

#include <array>

namespace orrery::os {
namespace {

constexpr std::size_t batch_size = 32;
constexpr std::string_view purpose = "datagram";

struct Seal {
  std::uint32_t version = 0;
  Proof proof{};  ///< Over the version and what follows.
};

}  // namespace

void Datagrams::send(const wire::NetworkAddress& address, ByteView datagram) const {
  Seal seal{version_, secret_.prove(purpose, {bytes_of(version_), datagram})};
  const SocketAddress target(address);
  std::array parts{iovec{&seal, sizeof(seal)},
                   iovec{const_cast<std::byte*>(datagram.data()), datagram.size()}};
  const msghdr message{.msg_name = const_cast<sockaddr*>(target.get()),
                       .msg_namelen = target.length(),
                       .msg_iov = parts.data(),
                       .msg_iovlen = parts.size()};
  if (::sendmsg(socket_.get(), &message, MSG_DONTWAIT) >= 0) return;
  if (errno != EAGAIN) {
    // A socket that is bound in one family can't send in the other.
    if (local_address(socket_).map(is_ipv4) == is_ipv4(address)) return;
    const Descriptor other(::socket(target.family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
    if (other) ::sendmsg(other.get(), &message, MSG_DONTWAIT);
    return;
  }
  // Datagrams for dead hosts take up the socket's room for as long as they wait for ARP.
  if (const Descriptor spare = open_beside(socket_)) ::sendmsg(spare.get(), &message, MSG_DONTWAIT);
}

std::optional<std::uint32_t> Datagrams::receive(const std::function<void(ByteView)>& accept,
                                                Instant until) const {
  std::optional<std::uint32_t> refused;
  for (std::size_t taken = 0; taken < receive_limit; taken += batch_size) {
    if (!receive_batch(accept, refused) || Clock::now() >= until) break;
  }
  return refused;
}

Datagrams Datagrams::siding(std::uint32_t mark) const {
  return {open_siding(socket_, sizeof(Seal) + mark), secret_, version_};
}

/// False once there are no more.
bool Datagrams::receive_batch(const std::function<void(ByteView)>& accept,
                              std::optional<std::uint32_t>& refused) const {
  std::array<std::array<std::byte, sizeof(Seal) + length_limit>, batch_size> buffers;
  std::array<iovec, batch_size> parts;
  std::array<mmsghdr, batch_size> messages;
  for (std::size_t index = 0; index < batch_size; ++index) {
    parts[index] = {buffers[index].data(), buffers[index].size()};
    messages[index] = {.msg_hdr = {.msg_iov = &parts[index], .msg_iovlen = 1}};
  }
  const int count = ::recvmmsg(socket_.get(), messages.data(), batch_size, MSG_DONTWAIT, nullptr);
  for (int index = 0; index < count; ++index) {
    ByteView datagram = ByteView{buffers[index]}.first(messages[index].msg_len);
    const auto seal = take<Seal>(datagram);
    if (!seal || !secret_.verify(seal->proof, purpose, {bytes_of(seal->version), datagram})) {
      continue;
    }
    if (seal->version == version_) {
      accept(datagram);
    } else {
      refused = seal->version;
    }
  }
  return count == static_cast<int>(batch_size);
}

}  // namespace orrery::os
