// Rank 1 is killed before it receives. Rank 0 sends it a short message, gives up their
// communicator and finalizes. It uses MPI_Comm_disconnect, or MPI_Comm_free if the argument is 1.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank;
  MPI_Comm pair;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_dup(MPI_COMM_WORLD, &pair);
  MPI_Comm_rank(pair, &rank);
  if (rank == 1) sleep(1), raise(SIGKILL);
  const int sent = MPI_Send(&rank, 1, MPI_INT, 1, 0, pair);
  const int ended = atoi(argv[1]) ? MPI_Comm_free(&pair) : MPI_Comm_disconnect(&pair);
  printf("results: %d %d %d\n", sent, ended, MPI_Finalize());
}
