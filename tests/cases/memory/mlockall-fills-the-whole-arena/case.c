/* Locks its memory before or after it joins, and allocates nothing. A thread ends it at 1 GB, so
 * that the host is spared. */
#include <orrery/orrery.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static long resident_megabytes(void) {
  long size = 0, pages = 0;
  FILE* file = fopen("/proc/self/statm", "r");
  if (file == NULL || fscanf(file, "%ld %ld", &size, &pages) != 2) _exit(2);
  fclose(file);
  return pages * sysconf(_SC_PAGESIZE) >> 20;
}

static void report(void) {
  dprintf(1, "resident %ld\n", resident_megabytes());
  _exit(0);
}

static void* watch(void* unused) {
  while (resident_megabytes() < 1024) usleep(2000);
  report();
  return unused;
}

int main(int count, char** arguments) {
  const char* when = arguments[count - 1];
  pthread_t watcher;
  orrery_endpoint* job;
  pthread_create(&watcher, NULL, watch, NULL);
  usleep(50000);
  if (!strcmp(when, "before") && mlockall(MCL_CURRENT | MCL_FUTURE) != 0) return 2;
  if (orrery_join(&job, NULL) != ORRERY_OK) return 2;
  if (!strcmp(when, "after") && mlockall(MCL_CURRENT | MCL_FUTURE) != 0) return 2;
  report();
}
