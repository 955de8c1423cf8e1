// Refuses to make code of any page of Orrery's components, so that no entry gets a jump.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

int mprotect(void* address, size_t length, int protection) {
  Dl_info found;
  if ((protection & PROT_EXEC) == 0 || dladdr(address, &found) == 0 ||
      strstr(found.dli_fname, "_orrery.so") == NULL)
    return syscall(SYS_mprotect, address, length, protection);
  errno = EACCES;
  return -1;
}
