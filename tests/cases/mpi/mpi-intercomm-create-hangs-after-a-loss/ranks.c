// The leader of one half of the world dies. The halves then try to make an intercommunicator.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int count, char** words) {
  int rank = 0;
  MPI_Comm half;
  MPI_Comm both;
  MPI_Init(&count, &words);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &half);
  sleep(1);
  if (rank == 2) raise(SIGKILL);
  const int outcome = MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, rank < 2 ? 2 : 0, 0, &both);
  puts(outcome == MPI_SUCCESS ? "a false success" : "an error");
  fflush(stdout);
  pause();
  return 0;
}
