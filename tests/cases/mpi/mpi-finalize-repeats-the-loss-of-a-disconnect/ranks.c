// Rank 1 dies. Rank 0 hears of that on a duplicate whose errors return, and then ends.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

int main(void) {
  int rank;
  MPI_Comm copy;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_dup(MPI_COMM_WORLD, &copy);
  MPI_Comm_set_errhandler(copy, MPI_ERRORS_RETURN);
  if (rank == 1) {
    MPI_Recv(NULL, 0, MPI_INT, 0, 0, copy, MPI_STATUS_IGNORE);
    raise(SIGKILL);
  }
  MPI_Send(NULL, 0, MPI_INT, 1, 0, copy);
  const int error = getenv("CONTROL") ? MPI_Barrier(copy) : MPI_Comm_disconnect(&copy);
  if (error != MPI_SUCCESS) puts("reported");
  fflush(stdout);
  if (MPI_Finalize() == MPI_SUCCESS) puts("finalized");
}
