// Has a helper in a process group of its own, and is itself slow to stop, as it waits in vfork.
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  signal(SIGCHLD, SIG_IGN);
  const pid_t helper = fork();
  if (helper == 0) pause();
  setpgid(helper, helper);
  char line[32];
  const int length = snprintf(line, sizeof(line), "helper %d\n", helper);
  if (vfork() == 0) {
    if (write(STDOUT_FILENO, line, length) == length) pause();
    _exit(1);
  }
  return 0;
}
