// Rank 3 dies. The survivors all give a broadcast a negative count.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 3 && !getenv("CONTROL")) raise(SIGKILL);
  sleep(1);
  if (MPI_Bcast(&rank, -1, MPI_INT, 0, MPI_COMM_WORLD) != MPI_SUCCESS) puts("refused");
  MPI_Finalize();
}
