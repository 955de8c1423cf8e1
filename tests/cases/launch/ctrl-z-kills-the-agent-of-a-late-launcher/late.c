// Delays a process for 5 s after the first SIGSTOP that it sends, and then makes the file $DELAYED.
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int kill(pid_t process, int number) {
  static int stops;
  const int result = (int)syscall(SYS_kill, process, number);
  if (number == SIGSTOP && stops++ == 0) {
    sleep(5);
    close(creat(getenv("DELAYED"), 0600));
  }
  return result;
}
