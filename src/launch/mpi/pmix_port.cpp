#include "launch/mpi/pmix_port.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <climits>
#include <fstream>

#include "base/bytes.hpp"
#include "launch/output.hpp"
#include "os/socket.hpp"
#include "os/socket_owner.hpp"

namespace orrery::launch {
namespace {

std::atomic<bool> guarding = false;
/// These are set before libpmix starts the thread that accepts connections.
std::function<void(Descriptor)> pmi_server;
std::function<void()> on_first_stranger;
std::string job_name;
std::string port_address;

/// Has the kernel hold back a connection until it sends something, for as long as it can: hours.
void defer_silent_connections(int listener) {
  // Held connections count as half open, and without SYN cookies enough of those block all others.
  if (std::ifstream("/proc/sys/net/ipv4/tcp_syncookies").get() == '0') return;
  const int seconds = INT_MAX;
  ::setsockopt(listener, IPPROTO_TCP, TCP_DEFER_ACCEPT, &seconds, sizeof(seconds));
}

bool is_tcp(int socket) {
  int protocol = 0;
  socklen_t length = sizeof(protocol);
  ::getsockopt(socket, SOL_SOCKET, SO_PROTOCOL, &protocol, &length);
  return protocol == IPPROTO_TCP;
}

/// The first TCP port is the server's, and no other socket can end its guard.
void on_listening(int listener) {
  if (!is_tcp(listener)) return;
  defer_silent_connections(listener);
  if (!port_address.empty()) return;
  Descriptor borrowed(listener);
  if (const auto address = os::local_address(borrowed)) port_address = os::to_string(*address);
  borrowed.release();
  if (os::can_find_socket_owners(listener)) return;
  guarding = false;
  report("this kernel doesn't say who owns a TCP socket, so other users can reach the PMIx port");
}

/// A client sends its first message in one piece. This waits for it, as libpmix would.
std::string peek_at(int connection) {
  std::string start(4 * kibibyte, '\0');
  const ssize_t length =
      TEMP_FAILURE_RETRY(::recv(connection, start.data(), start.size(), MSG_PEEK));
  start.resize(std::max<ssize_t>(length, 0));
  return start;
}

/// Whether the connection is for libpmix. Any other is closed, or handed to the PMI-1 server.
bool admit(int connection) {
  Descriptor caller(connection);
  if (const auto user = guarding ? os::user_at_other_end(connection) : ::geteuid();
      user != ::geteuid()) {
    // One that has hung up has no owner any more. A rank does that if a signal interrupts it.
    if (!user) return false;
    if (const auto tell = std::exchange(on_first_stranger, nullptr)) tell();
    return false;
  }
  // Each request of PMI-1 starts with these letters, and PMIx starts with a binary header.
  if (const std::string start = peek_at(connection); !start.starts_with("cmd="))
    return start.find(job_name) != std::string::npos && caller.release() >= 0;
  ::fcntl(connection, F_SETFL, O_NONBLOCK);
  pmi_server(std::move(caller));
  return false;
}

}  // namespace

void guard_pmix_port(std::string job, std::function<void(Descriptor)> serve_pmi,
                     std::function<void()> on_stranger) {
  job_name = std::move(job);
  on_first_stranger = std::move(on_stranger);
  pmi_server = std::move(serve_pmi);
  guarding = true;
}

std::string pmix_port_address() {
  return port_address;
}

}  // namespace orrery::launch

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's are reserved.
extern "C" {

[[gnu::visibility("default")]] int listen(int socket, int backlog) noexcept {
  const auto result = static_cast<int>(::syscall(SYS_listen, socket, backlog));
  if (result == 0 && orrery::launch::guarding) orrery::launch::on_listening(socket);
  return result;
}

/// A connection that isn't admitted looks like none at all, so that libpmix goes on waiting.
[[gnu::visibility("default")]] int accept(int listener, sockaddr* address, socklen_t* length) {
  const int connection = ::accept4(listener, address, length, SOCK_CLOEXEC);
  if (connection < 0 || !orrery::launch::pmi_server || orrery::launch::admit(connection)) {
    return connection;
  }
  errno = EAGAIN;
  return -1;
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
