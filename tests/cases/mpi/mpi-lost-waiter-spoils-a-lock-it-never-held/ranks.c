// Rank 1 holds rank 0's lock, and rank 2 waits for it. Rank 1 stops rank 2, unlocks, and locks
// again once rank 2 is lost. In the control it unlocks only after the loss.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank, part = 0, waiter = getpid();
  MPI_Win window;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_create(&part, sizeof part, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  if (rank == 1) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
  MPI_Bcast(&waiter, 1, MPI_INT, 2, MPI_COMM_WORLD);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
  if (rank == 0) MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 1) {
    usleep(500000);
    kill(waiter, SIGSTOP);
    usleep(500000);
    if (argc == 1) MPI_Win_unlock(0, window);
    MPI_Recv(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    sleep(1);
    if (argc > 1) MPI_Win_unlock(0, window);
    const int error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
    puts(error == MPI_SUCCESS ? "good: the survivor got the lock"
                              : "bad: the survivor's lock failed, though the lost rank's "
                                "MPI_Win_lock never returned");
    if (error == MPI_SUCCESS) MPI_Win_unlock(0, window);
    kill(waiter, SIGKILL);
    MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
