// Ranks 0 and 1 disagree about a tag, and ranks 2 and 3 each wait for the other to receive.
// With an argument they take steps instead, over which rank 2 takes far longer than the others.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  MPI_Comm copy;
  MPI_Comm_dup(MPI_COMM_WORLD, &copy);
  int rank = 0;
  MPI_Comm_rank(copy, &rank);
  puts("joined");
  fflush(stdout);
  while (count > 1 && MPI_Barrier(copy) == MPI_SUCCESS) usleep(rank == 2 ? 200000 : 1000);
  if (rank == 0) MPI_Send(&rank, 1, MPI_INT, 1, 8, copy);
  if (rank == 1) MPI_Recv(&rank, 1, MPI_INT, 0, 7, copy, MPI_STATUS_IGNORE);
  if (rank >= 2) MPI_Ssend(&rank, 1, MPI_INT, rank ^ 1, 9, MPI_COMM_WORLD);
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
