// Rank 1 holds its own lock, and rank 0 waits in MPI_Win_lock_all. Rank 3 is then held as by a
// debugger for 9 s, except in the control, and rank 2 is killed.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank, part = 0, held = getpid();
  MPI_Win window;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Bcast(&held, 1, MPI_INT, 3, MPI_COMM_WORLD);
  MPI_Win_create(&part, sizeof part, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  if (rank == 1) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, window);
  MPI_Barrier(MPI_COMM_WORLD);
  const double death = MPI_Wtime() + 1;
  if (rank == 2) sleep(1), raise(SIGKILL);
  if (rank == 1) {
    usleep(500000);
    if (!getenv("CONTROL")) kill(held, SIGSTOP);
    sleep(2);
    MPI_Win_unlock(1, window);
    sleep(7);
    kill(held, SIGCONT);
  }
  if (rank == 0) {
    const int error = MPI_Win_lock_all(0, window);
    const double took = MPI_Wtime() - death;
    printf("%s: MPI_Win_lock_all gave %d, %.2f s after the death\n",
           took <= 5 && error != MPI_SUCCESS ? "good" : "bad", error, took);
    for (int to = 1; to < 4; to += 2) MPI_Send(NULL, 0, MPI_INT, to, 0, MPI_COMM_WORLD);
  } else {
    MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  MPI_Finalize();
}
