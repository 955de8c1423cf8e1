// Rank 0 brings rank 1 to its cap, and then sends and cancels, a thousand at a time. Rank 1 starts
// to receive when rank 2 has heard from rank 0. A send that is refused ends the rounds.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { kept = 200, batch = 1000 };

int main(int argc, char** argv) {
  const MPI_Comm world = MPI_COMM_WORLD;
  MPI_Request early[kept], sends[batch];
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(world, &rank);
  if (rank == 0) {
    MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
    for (int index = 0; index < kept; ++index)
      MPI_Issend(NULL, 0, MPI_INT, 1, 0, world, &early[index]);
    for (int round = 1, count = batch; round <= atoi(argv[1]) && count == batch; ++round) {
      for (count = 0; count < batch; ++count)
        if (MPI_Issend(NULL, 0, MPI_INT, 1, 1, world, &sends[count]) != MPI_SUCCESS) break;
      for (int index = 0; index < count; ++index) MPI_Cancel(&sends[index]);
      MPI_Waitall(count, sends, MPI_STATUSES_IGNORE);
      printf("%d cancelled\n", (round - 1) * batch + count), fflush(stdout);
    }
    if (MPI_Send(NULL, 0, MPI_INT, 2, 0, world) != MPI_SUCCESS) MPI_Abort(world, 7);
    MPI_Waitall(kept, early, MPI_STATUSES_IGNORE);
  } else if (rank == 2) {
    MPI_Recv(NULL, 0, MPI_INT, 0, 0, world, MPI_STATUS_IGNORE);
    MPI_Send(NULL, 0, MPI_INT, 1, 0, world);
  } else {
    MPI_Recv(NULL, 0, MPI_INT, 2, 0, world, MPI_STATUS_IGNORE);
    for (int index = 0; index < kept; ++index)
      MPI_Recv(NULL, 0, MPI_INT, 0, 0, world, MPI_STATUS_IGNORE);
  }
  MPI_Finalize();
}
