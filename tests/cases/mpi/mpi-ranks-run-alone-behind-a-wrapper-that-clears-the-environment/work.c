// With no argument, this reports its world's size, after 20 s if that is 1. With "short" it waits
// for a moment in any world, and with "without-init" it does so without starting MPI.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int size = 0;
  if (argc > 1 && strcmp(argv[1], "without-init") == 0) {
    static char version[MPI_MAX_LIBRARY_VERSION_STRING];
    MPI_Initialized(&size);
    MPI_Get_library_version(version, &size);
    return usleep(600000);
  }
  MPI_Init(NULL, NULL);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (argc > 1) usleep(300000);
  if (argc == 1 && size == 1) sleep(20);
  printf("worked in a world of %d\n", size);
  return MPI_Finalize();
}
