#include "launch/mpi/pmix_port.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <climits>
#include <fstream>

#include "launch/output.hpp"
#include "os/socket_owner.hpp"

namespace orrery::launch {
namespace {

std::atomic<bool> guarding = false;

/// Has the kernel hold back a connection until it sends something, for as long as it can: hours.
void defer_silent_connections(int listener) {
  // Held connections count as half open, and without SYN cookies enough of those block all others.
  if (std::ifstream("/proc/sys/net/ipv4/tcp_syncookies").get() == '0') return;
  const int seconds = INT_MAX;
  ::setsockopt(listener, IPPROTO_TCP, TCP_DEFER_ACCEPT, &seconds, sizeof(seconds));
}

void on_listening(int listener) {
  defer_silent_connections(listener);
  if (os::can_find_socket_owners(listener)) return;
  guarding = false;
  report("this kernel doesn't say who owns a TCP socket, so other users can reach the PMIx port");
}

}  // namespace

void guard_pmix_port() {
  guarding = true;
}

}  // namespace orrery::launch

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's are reserved.
extern "C" {

[[gnu::visibility("default")]] int listen(int socket, int backlog) noexcept {
  const auto result = static_cast<int>(::syscall(SYS_listen, socket, backlog));
  if (result == 0 && orrery::launch::guarding) orrery::launch::on_listening(socket);
  return result;
}

/// A refused connection looks like none at all, so that libpmix goes on waiting.
[[gnu::visibility("default")]] int accept(int listener, sockaddr* address, socklen_t* length) {
  const int connection = ::accept4(listener, address, length, SOCK_CLOEXEC);
  if (connection < 0 || !orrery::launch::guarding ||
      orrery::os::user_at_other_end(connection) == ::geteuid()) {
    return connection;
  }
  ::close(connection);
  errno = EAGAIN;
  return -1;
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
