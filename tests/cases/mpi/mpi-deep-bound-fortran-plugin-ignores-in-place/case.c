// usage: case PLUGIN early|late
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <string.h>

int main(int argc, char** argv) {
  const int flags = RTLD_LAZY | RTLD_DEEPBIND;
  if (strcmp(argv[2], "early") == 0) dlopen(argv[1], flags);
  MPI_Init(&argc, &argv);
  void (*work)(void) = dlsym(dlopen(argv[1], flags), "work");
  work();
  MPI_Finalize();
}
