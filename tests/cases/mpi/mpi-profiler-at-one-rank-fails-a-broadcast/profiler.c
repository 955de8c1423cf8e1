// A profiling layer, which looks up the next layer when it is loaded.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>

static int (*next)(void*, int, MPI_Datatype, int, MPI_Comm);

__attribute__((constructor)) static void load(void) {
  next = dlsym(RTLD_NEXT, "MPI_Bcast");
}

int MPI_Bcast(void* buffer, int count, MPI_Datatype type, int root, MPI_Comm comm) {
  return next(buffer, count, type, root, comm);
}
