// usage: case FUNCTION [late]
// Counts its own calls of that function with a uprobe, as `perf stat -e probe_libmpi:...` would.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/perf_event.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

// The probe is for this process alone. In libmpi, code lies at the same offset as in its file.
static int probe(const char* name) {
  char* function = dlsym(RTLD_DEFAULT, name);
  Dl_info library;
  dladdr(function, &library);
  struct perf_event_attr event = {.size = sizeof event,
                                  .config1 = (uintptr_t)library.dli_fname,
                                  .config2 = function - (char*)library.dli_fbase};
  FILE* kind = fopen("/sys/bus/event_source/devices/uprobe/type", "r");
  if (kind == NULL || fscanf(kind, "%u", &event.type) != 1) return -1;
  return syscall(SYS_perf_event_open, &event, 0, -1, -1, 0);
}

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  if (argc > 2) MPI_Init(NULL, NULL);
  const int counter = probe(argv[1]);
  puts(counter < 0 ? "refused" : "probed");
  if (argc == 2) MPI_Init(NULL, NULL);
  MPI_Request request;
  int index;
  MPI_Ibarrier(MPI_COMM_WORLD, &request);
  MPI_Waitany(1, &request, &index, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Allreduce(MPI_IN_PLACE, &index, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  MPI_Finalize();
  uint64_t calls = 0;
  if (read(counter, &calls, sizeof calls) > 0) printf("%lu\n", calls);
}
