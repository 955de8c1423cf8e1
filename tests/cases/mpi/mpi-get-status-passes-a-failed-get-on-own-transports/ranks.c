// Rank 0 polls a get from a rank that has been killed.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0, word = 42, got = -1, over = 0, error = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win window;
  MPI_Win_create(&word, sizeof(word), 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
  sleep(1);
  if (rank == 1) raise(SIGKILL);
  sleep(1);
  MPI_Request request;
  MPI_Status status = {0};
  error = MPI_Rget(&got, 1, MPI_INT, 1, 0, 1, MPI_INT, window, &request);
  while (!over && !error) error = MPI_Request_get_status(request, &over, &status);
  printf("%s with %d\n", error || status.MPI_ERROR ? "failed" : "succeeded", got);
  fflush(stdout);
  MPI_Abort(MPI_COMM_WORLD, 3);
}
