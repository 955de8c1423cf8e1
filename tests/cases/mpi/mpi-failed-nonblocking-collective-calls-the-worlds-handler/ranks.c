// Three ranks work on a duplicate of the world that has MPI_ERRORS_RETURN. Rank 2 is killed, and
// the others are in an allreduce. That has a request unless the argument is 1.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, sum, error;
  MPI_Comm own;
  MPI_Request request;
  MPI_Init(&argc, &argv);
  MPI_Comm_dup(MPI_COMM_WORLD, &own);
  MPI_Comm_set_errhandler(own, MPI_ERRORS_RETURN);
  MPI_Comm_rank(own, &rank);
  MPI_Barrier(own);
  if (rank == 2) sleep(1), raise(SIGKILL);
  if (atoi(argv[1])) {
    error = MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, own);
  } else {
    error = MPI_Iallreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, own, &request);
    if (error == MPI_SUCCESS) error = MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  if (error != MPI_SUCCESS) printf("returned: rank %d got its error\n", rank);
  fflush(stdout);
  MPI_Finalize();
}
