// Linked into a copy of the agent in place of the calls that read sockets, to flip bits as a bad
// card or switch might: after TCP's own checksum has passed.
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <random>
#include <span>
#include <vector>

namespace {

thread_local std::minstd_rand dice;

/// With DAMAGE_ONLY_PAYLOADS, a job without checksums gets wrong bytes rather than any trouble.
const bool only_payloads = std::getenv("DAMAGE_ONLY_PAYLOADS") != nullptr;

bool is_struck(int socket) {
  int type = 0;
  socklen_t size = sizeof(type);
  return dice() % 40 == 0 && ::getsockopt(socket, SOL_SOCKET, SO_TYPE, &type, &size) == 0 &&
         type == SOCK_STREAM;
}

void flip_a_bit(void* start, ssize_t length) {
  if (length <= 0 || (only_payloads && length < 4096)) return;
  const ssize_t stretch = dice() % 2 == 0 ? std::min<ssize_t>(length, 64) : length;
  const auto place = only_payloads ? length / 2 : static_cast<ssize_t>(dice() % stretch);
  static_cast<unsigned char*>(start)[place] ^= 1 << dice() % 8;
}

}  // namespace

extern "C" {

ssize_t __real_recv(int socket, void* start, size_t length, int flags);
ssize_t __real_recvmsg(int socket, msghdr* message, int flags);
ssize_t __real_splice(int from, off_t* from_offset, int to, off_t* to_offset, size_t length,
                      unsigned flags);

ssize_t __wrap_recv(int socket, void* start, size_t length, int flags) {
  const ssize_t count = __real_recv(socket, start, length, flags);
  if (count > 0 && is_struck(socket)) flip_a_bit(start, count);
  return count;
}

/// Each part that has been filled may be struck, so a short trailer is as likely as a long body.
ssize_t __wrap_recvmsg(int socket, msghdr* message, int flags) {
  const ssize_t count = __real_recvmsg(socket, message, flags);
  ssize_t left = count;
  for (const iovec& part : std::span{message->msg_iov, message->msg_iovlen}) {
    const ssize_t filled = std::min(left, static_cast<ssize_t>(part.iov_len));
    if (filled > 0 && is_struck(socket)) flip_a_bit(part.iov_base, filled);
    left -= filled;
  }
  return count;
}

/// The pipe is empty and large, so it takes all that is read here.
ssize_t __wrap_splice(int from, off_t* from_offset, int to, off_t* to_offset, size_t length,
                      unsigned flags) {
  if (!is_struck(from)) return __real_splice(from, from_offset, to, to_offset, length, flags);
  std::vector<unsigned char> bytes(std::min<size_t>(length, 256 * 1024));
  const ssize_t count = __real_recv(from, bytes.data(), bytes.size(), 0);
  flip_a_bit(bytes.data(), count);
  return count > 0 ? ::write(to, bytes.data(), count) : count;
}
}
