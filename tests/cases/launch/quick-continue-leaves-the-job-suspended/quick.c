// Preloaded into `orrery run`. It gets SIGCONT just when it has passed SIGTSTP on.
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static pid_t guard;

__attribute__((constructor)) static void start(void) {
  guard = getpid();
  unsetenv("LD_PRELOAD");
}

int kill(pid_t process, int number) {
  const int result = syscall(SYS_kill, process, number);
  if (number == SIGTSTP && getpid() == guard) {
    syscall(SYS_kill, guard, SIGCONT);
    close(creat(getenv("CONTINUED"), 0600));
  }
  return result;
}
