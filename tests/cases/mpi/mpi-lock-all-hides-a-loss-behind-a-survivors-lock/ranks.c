// Rank 1 holds its own lock until rank 0 has told it of an error, or for 15 s. Rank 0 waits in
// MPI_Win_lock_all, and rank 2 is killed. In the control rank 0 calls only after the death.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank, part = 0, told = 0;
  MPI_Win window;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_create(&part, sizeof part, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  if (rank == 1) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, window);
  MPI_Barrier(MPI_COMM_WORLD);
  const double death = MPI_Wtime() + 1;
  if (rank == 2) sleep(1), raise(SIGKILL);
  if (rank == 1) {
    for (; !told && MPI_Wtime() < death + 15; usleep(1000))
      MPI_Iprobe(0, 0, MPI_COMM_WORLD, &told, MPI_STATUS_IGNORE);
    MPI_Win_unlock(1, window);
    for (int tag = 0; tag < 2; ++tag)
      MPI_Recv(NULL, 0, MPI_INT, 0, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  } else {
    if (argc > 1) sleep(2);
    const int error = MPI_Win_lock_all(0, window);
    const double took = MPI_Wtime() - death;
    MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    // The call must have left neither a lock nor a request behind.
    int is_right = took <= 5 && error != MPI_SUCCESS;
    for (int target = 0; target < 2 && is_right; ++target) {
      is_right = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, window) == MPI_SUCCESS &&
                 MPI_Win_unlock(target, window) == MPI_SUCCESS;
    }
    printf("%s: MPI_Win_lock_all gave %d, %.2f s after the death\n", is_right ? "good" : "bad",
           error, took);
    MPI_Send(NULL, 0, MPI_INT, 1, 1, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
