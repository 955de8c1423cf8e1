#include "ipc/local_socket.hpp"

#include <poll.h>
#include <sched.h>
#include <semaphore.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <array>

#include "base/invariant.hpp"
#include "base/quiet_thread.hpp"

namespace orrery::ipc {
namespace {

/// The kernel doesn't linger for a thread that is exiting, and nobody waits for one that has been
/// joined. So a new thread takes the last references to the sockets with it, in a table of
/// descriptors of its own. One lasting thread for all sockets could be held up for good.
class LastHolder {
 public:
  explicit LastHolder(std::vector<Descriptor> sockets) : sockets_(std::move(sockets)) {
    std::ranges::sort(sockets_, {}, [](const Descriptor& socket) { return socket.get(); });
    ::sem_init(&held_, 0, 0);
    ::sem_init(&released_, 0, 0);
  }

  void run() {
    // It must take no signal, since a handler would find the process's descriptors gone.
    QuietThread thread;
    if (thread.try_start("orrery-closer", [this] { hold(); }) != 0) return;
    TEMP_FAILURE_RETRY(::sem_wait(&held_));
    sockets_.clear();
    ::sem_post(&released_);
    thread.join();
  }

 private:
  void hold() {
    if (::close_range(static_cast<unsigned>(sockets_.back().get()) + 1, ~0U, CLOSE_RANGE_UNSHARE) !=
        0) {
      // Before Linux 5.9, the copies of the other descriptors last until the exit.
      ::unshare(CLONE_FILES);
    } else {
      close_the_gaps();
    }
    ::sem_post(&held_);
    TEMP_FAILURE_RETRY(::sem_wait(&released_));
  }

  void close_the_gaps() const {
    unsigned next = 0;
    for (const Descriptor& socket : sockets_) {
      const auto number = static_cast<unsigned>(socket.get());
      if (number > next) ::close_range(next, number - 1, 0);
      next = number + 1;
    }
  }

  std::vector<Descriptor> sockets_;
  sem_t held_{};
  sem_t released_{};
};

constexpr std::size_t descriptor_limit = 24;

struct alignas(cmsghdr) Ancillary {
  std::array<std::byte, CMSG_SPACE(descriptor_limit * sizeof(int))> bytes{};
};

/// A new socket, on which `action` (bind or connect) has been done with the abstract name.
template <typename Action>
Outcome<Descriptor> open_at(std::string_view name, const char* verb, Action action) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (name.size() >= sizeof(address.sun_path)) return failure("the name {} is too long", name);
  name.copy(address.sun_path + 1, name.size());
  const auto length = static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + 1 + name.size());
  Descriptor socket(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  if (!socket || action(socket.get(), reinterpret_cast<sockaddr*>(&address), length) != 0) {
    const int error = errno;
    return system_failure(fmt::format("{} the local socket {}", verb, name), error);
  }
  return socket;
}

}  // namespace

void close_without_waiting(Descriptor socket) {
  if (!socket) return;
  std::vector<Descriptor> sockets;
  sockets.push_back(std::move(socket));
  close_without_waiting(std::move(sockets));
}

void close_without_waiting(std::vector<Descriptor> sockets) {
  if (!sockets.empty()) LastHolder(std::move(sockets)).run();
}

Outcome<Descriptor> listen_locally(std::string_view name) {
  auto socket = open_at(name, "take", ::bind);
  if (socket && ::listen(socket->get(), SOMAXCONN) != 0) return system_failure("listen locally");
  return socket;
}

Outcome<Descriptor> connect_locally(std::string_view name, Duration patience) {
  const timeval limit{patience / 1s, patience % 1s / 1us};
  auto socket = open_at(name, "reach", [&](int number, const sockaddr* address, socklen_t length) {
    ::setsockopt(number, SOL_SOCKET, SO_SNDTIMEO, &limit, sizeof(limit));
    return ::connect(number, address, length);
  });
  if (!socket) return socket;
  const auto process = trusted_peer(*socket);
  if (process) return socket;
  close_without_waiting(std::move(*socket));
  return tl::unexpected(process.error());
}

Outcome<pid_t> trusted_peer(const Descriptor& socket) {
  ucred peer{};
  socklen_t length = sizeof(peer);
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &length) != 0) {
    return system_failure("identify a local peer");
  }
  if (peer.uid != ::geteuid()) return failure("the local peer belongs to user {}", peer.uid);
  return peer.pid;
}

std::pair<Descriptor, pid_t> accept_past_strangers(const Descriptor& listener) {
  constexpr std::size_t strangers_at_a_time = 64;
  std::pair<Descriptor, pid_t> caller;
  std::vector<Descriptor> strangers;
  pollfd waiting{listener.get(), POLLIN};
  // The listener blocks.
  while (!caller.first && strangers.size() < strangers_at_a_time && ::poll(&waiting, 1, 0) > 0) {
    Descriptor socket(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket) break;
    if (const auto process = trusted_peer(socket)) {
      caller = {std::move(socket), *process};
    } else {
      strangers.push_back(std::move(socket));
    }
  }
  close_without_waiting(std::move(strangers));
  return caller;
}

Outcome<> send_packet(const Descriptor& socket, ByteView packet, std::span<const int> descriptors) {
  ORRERY_INVARIANT(descriptors.size() <= descriptor_limit);
  iovec part{const_cast<std::byte*>(packet.data()), packet.size()};
  msghdr message{.msg_iov = &part, .msg_iovlen = 1};
  Ancillary ancillary;
  if (!descriptors.empty()) {
    message.msg_control = ancillary.bytes.data();
    message.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(descriptors.size_bytes());
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(header), descriptors.data(), descriptors.size_bytes());
  }
  if (TEMP_FAILURE_RETRY(::sendmsg(socket.get(), &message, MSG_NOSIGNAL)) < 0) {
    return system_failure("send a local packet");
  }
  return {};
}

Outcome<std::vector<Descriptor>> receive_packet(const Descriptor& socket, ByteSpan packet) {
  iovec part{packet.data(), packet.size()};
  Ancillary ancillary;
  msghdr message{.msg_iov = &part,
                 .msg_iovlen = 1,
                 .msg_control = ancillary.bytes.data(),
                 .msg_controllen = ancillary.bytes.size()};
  const ssize_t length = TEMP_FAILURE_RETRY(::recvmsg(socket.get(), &message, MSG_CMSG_CLOEXEC));
  if (length < 0) return system_failure("receive a local packet");

  std::vector<Descriptor> descriptors;
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (header != nullptr && header->cmsg_level == SOL_SOCKET && header->cmsg_type == SCM_RIGHTS) {
    ByteView numbers{reinterpret_cast<const std::byte*>(CMSG_DATA(header)),
                     header->cmsg_len - CMSG_LEN(0)};
    descriptors.reserve(numbers.size() / sizeof(int));
    while (const auto number = take<int>(numbers)) descriptors.emplace_back(*number);
  }
  if (length == 0) return failure("the other process closed the local socket");
  if (length != std::ssize(packet) || (message.msg_flags & MSG_TRUNC) != 0) {
    return failure("a local packet has the wrong length, perhaps from another version of Orrery");
  }
  return descriptors;
}

}  // namespace orrery::ipc
