// usage: case leave|free
// Rank 3 dies, and the others have a window of their own. Rank 1 is paused for a second within
// their last fence.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void pause_soon(pid_t process) {
  if (fork() != 0) return;
  usleep(300000);
  kill(process, SIGSTOP);
  sleep(1);
  kill(process, SIGCONT);
  _exit(0);
}

int main(int argc, char** argv) {
  int rank, value = 0;
  MPI_Comm survivors;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank == 3, 0, &survivors);
  if (rank == 3) {
    for (int from = 0; from < 3; ++from)
      MPI_Recv(NULL, 0, MPI_INT, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    raise(SIGKILL);
  }
  MPI_Send(NULL, 0, MPI_INT, 3, 0, MPI_COMM_WORLD);
  MPI_Recv(NULL, 0, MPI_INT, 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Win_create(&value, sizeof value, 1, MPI_INFO_NULL, survivors, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  MPI_Win_fence(0, window);
  rank == 1 ? pause_soon(getpid()) : (void)usleep(600000);
  puts(MPI_Win_fence(0, window) == MPI_SUCCESS ? "passed" : "failed");
  fflush(stdout);
  if (strcmp(argv[1], "free") == 0) MPI_Win_free(&window);
  MPI_Finalize();
}
