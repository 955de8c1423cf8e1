// Rank 0 starts a get from a rank that has been killed, makes another call, and then waits.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank = 0, word = 42, got = -1, provided, found;
  MPI_Init_thread(&argc, &argv, atoi(argv[1]) ? MPI_THREAD_SINGLE : MPI_THREAD_MULTIPLE, &provided);
  setvbuf(stdout, NULL, _IOLBF, 0);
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
  MPI_Status status;
  MPI_Rget(&got, 1, MPI_INT, 1, 0, 1, MPI_INT, window, &request);
  MPI_Iprobe(0, 0, MPI_COMM_SELF, &found, MPI_STATUS_IGNORE);
  puts("waiting");
  printf("waited %d\n", MPI_Waitall(1, &request, &status));
  MPI_Abort(MPI_COMM_WORLD, 3);
}
