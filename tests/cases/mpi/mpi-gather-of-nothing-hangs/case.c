// usage: case ROWS
// The root gathers the first ROWS elements of each rank's column, and has its own in place.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  static int matrix[8][8], all[64];
  const int rows = atoi(argv[1]);
  int rank;
  MPI_Datatype column;
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) puts("started"), fflush(stdout);
  MPI_Type_vector(rows, 1, 8, MPI_INT, &column), MPI_Type_commit(&column);
  MPI_Gather(rank == 0 ? MPI_IN_PLACE : matrix, 1, column, all, rows, MPI_INT, 0, MPI_COMM_WORLD);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts("gathered");
  return MPI_Finalize();
}
