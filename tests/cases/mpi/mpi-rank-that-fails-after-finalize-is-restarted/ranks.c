// Rank 1 prints a result, and ends with 3 after MPI_Finalize.
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  printf("result of rank %d\n", rank);
  MPI_Finalize();
  return rank == 1 ? 3 : 0;
}
