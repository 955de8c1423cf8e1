// Compares the size that MPI_Pack_external_size gives with what MPI_Pack_external makes.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Datatype type = atoi(argv[1]) ? MPI_LONG_LONG : MPI_LONG;
  long numbers[4] = {1, 2, 3, 4};
  char packed[64];
  MPI_Aint size = 0, end = 0;
  MPI_Pack_external_size("external32", 4, type, &size);
  MPI_Pack_external("external32", numbers, 4, type, packed, sizeof(packed), &end);
  printf("sizes %ld %ld\n", (long)size, (long)end);
  MPI_Finalize();
}
