// Stands in for Yama with ptrace_scope=1, for an ordinary user. A process has one ptracer, which
// each PR_SET_PTRACER replaces, and no other process may reach its memory. The records are files in
// $YAMA.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static int open_record(long process, int flags) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%ld", getenv("YAMA"), process);
  return syscall(SYS_openat, AT_FDCWD, path, flags | O_CLOEXEC, 0600);
}

int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  if (strcmp(path, "/proc/sys/kernel/yama/ptrace_scope") == 0) return open_record(0, O_RDONLY);
  return syscall(SYS_openat, AT_FDCWD, path, flags, va_arg(rest, int));
}

int prctl(int option, ...) {
  va_list rest;
  va_start(rest, option);
  long values[4];
  for (int i = 0; i < 4; ++i) values[i] = va_arg(rest, long);
  const long result = syscall(SYS_prctl, option, values[0], values[1], values[2], values[3]);
  if (option != PR_SET_PTRACER) return result;
  const int record = open_record(getpid(), O_WRONLY | O_CREAT);
  return write(record, values, sizeof(long)) > 0 ? close(record) : -1;
}

static int may_reach(pid_t process) {
  long tracer = 0;
  const int record = open_record(process, O_RDONLY);
  if (record >= 0 && read(record, &tracer, sizeof tracer) >= 0) close(record);
  errno = EPERM;
  return process == getpid() || tracer == getpid() || tracer == (long)PR_SET_PTRACER_ANY;
}

#define GUARD(call)                                                                             \
  ssize_t call(pid_t process, const struct iovec* own, unsigned long owns,                      \
               const struct iovec* far, unsigned long fars, unsigned long flags) {              \
    return may_reach(process) ? syscall(SYS_##call, process, own, owns, far, fars, flags) : -1; \
  }
GUARD(process_vm_readv)
GUARD(process_vm_writev)
