// usage: driver COMMAND
#include <mpi.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int status = system(argv[1]);
  MPI_Finalize();
  return status != 0;
}
