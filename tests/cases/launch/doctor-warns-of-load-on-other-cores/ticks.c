// Stands in for /proc/stat. Each opening shows 100 more ticks on every core. With BUSY=ours they
// are work on the cores that this process may use, and idle on the rest. Otherwise it is the
// reverse.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

FILE* fopen64(const char* path, const char* mode) {
  static int ticks;
  FILE* (*real)(const char*, const char*) = dlsym(RTLD_NEXT, "fopen64");
  if (strcmp(path, "/proc/stat") != 0) return real(path, mode);
  cpu_set_t ours;
  sched_getaffinity(0, sizeof ours, &ours);
  FILE* file = tmpfile();
  ticks += 100;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    const int busy = !CPU_ISSET(core, &ours) == !!strcmp(getenv("BUSY"), "ours");
    fprintf(file, "cpu%d %d 0 0 %d 0 0 0 0\n", core, busy * ticks, !busy * ticks);
  }
  rewind(file);
  return file;
}

int getloadavg(double loads[], int count) {
  for (int i = 0; i < count; ++i) loads[i] = 100;
  return count;
}
