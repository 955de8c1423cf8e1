// Rank 1 fails with 3. Half a second later rank 0 aborts with 7.
#include <mpi.h>
#include <unistd.h>

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) _exit(3);
  usleep(500000);
  MPI_Abort(MPI_COMM_WORLD, 7);
}
