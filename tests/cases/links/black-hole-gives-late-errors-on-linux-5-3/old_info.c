// Answers TCP_INFO as Linux 5.3 does, whose structure ends before tcpi_rcv_ooopack and
// tcpi_snd_wnd.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <stddef.h>
#include <sys/syscall.h>
#include <unistd.h>

int getsockopt(int socket, int level, int name, void* value, socklen_t* length) {
  const socklen_t known = offsetof(struct tcp_info, tcpi_rcv_ooopack);
  if (level == IPPROTO_TCP && name == TCP_INFO && *length > known) *length = known;
  return syscall(SYS_getsockopt, socket, level, name, value, length);
}
