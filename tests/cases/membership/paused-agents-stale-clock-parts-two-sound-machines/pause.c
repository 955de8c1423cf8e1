// Preloaded, this stops an agent once the file $PAUSE.PID exists. It does so at a datagram that the
// agent sends in a tick, which is after it has read its clock and before it reads any datagram.
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static __thread long read_at_ms;

static long milliseconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

int recvmmsg(int socket, struct mmsghdr* messages, unsigned count, int flags,
             struct timespec* timeout) {
  read_at_ms = milliseconds();
  return (int)syscall(SYS_recvmmsg, socket, messages, count, flags, timeout);
}

static void stop_if_asked(int socket) {
  int type = 0;
  socklen_t length = sizeof type;
  getsockopt(socket, SOL_SOCKET, SO_TYPE, &type, &length);
  // An echo follows a read at once.
  if (type != SOCK_DGRAM || read_at_ms == 0 || milliseconds() - read_at_ms < 20) return;
  char path[4096];
  snprintf(path, sizeof path, "%s.%d", getenv("PAUSE"), getpid());
  if (unlink(path) == 0) raise(SIGSTOP);
}

ssize_t sendmsg(int socket, const struct msghdr* message, int flags) {
  stop_if_asked(socket);
  return syscall(SYS_sendmsg, socket, message, flags);
}
