// Each rank tries an MPI_Iallreduce that Open MPI refuses, and falls back to one that it takes.
// Rank 0 does so before it sends a message, and rank 1 after it has received that.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(void) {
  MPI_Init(NULL, NULL);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank, arrived = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Request message = MPI_REQUEST_NULL, sum;
  if (rank == 1) {
    MPI_Irecv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, &message);
    for (const double end = MPI_Wtime() + 5; !arrived && MPI_Wtime() < end;)
      MPI_Test(&message, &arrived, MPI_STATUS_IGNORE);
  }
  double own = 1, all = 0;
  if (getenv("CONTROL") ||
      MPI_Iallreduce(&own, &all, 1, MPI_DOUBLE, MPI_BOR, MPI_COMM_WORLD, &sum) != MPI_SUCCESS)
    MPI_Iallreduce(&own, &all, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD, &sum);
  if (rank == 0) MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
  const int error = MPI_Wait(&sum, MPI_STATUS_IGNORE);
  MPI_Wait(&message, MPI_STATUS_IGNORE);
  if (rank == 1) printf("result %d %d %g\n", arrived, error, all);
  MPI_Finalize();
}
