// Stands in for a crowded host, on which an agent gets through some 800 datagrams in a second.
#define _GNU_SOURCE
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

int recvmmsg(int socket, struct mmsghdr* messages, unsigned room, int flags,
             struct timespec* limit) {
  const int count = (int)syscall(SYS_recvmmsg, socket, messages, room, flags, limit);
  if (count > 0) usleep(count * 1250);
  return count;
}
