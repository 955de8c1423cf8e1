// Rank 2 dies, and rank 0 learns of that from an epoch with it. Rank 0 then has three more epochs,
// each with rank 1 alone, and ends its put there with MPI_Win_flush_all.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank, *word;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win window;
  MPI_Win_allocate(sizeof(int), sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &word, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  if (rank == 0) MPI_Win_lock(MPI_LOCK_SHARED, 2, 0, window);
  MPI_Barrier(MPI_COMM_WORLD);
  usleep(100000);
  if (rank == 2) raise(SIGKILL);
  if (rank == 1) MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 0) {
    usleep(500000);
    MPI_Put(&rank, 1, MPI_INT, 2, 0, 1, MPI_INT, window);
    printf("the epoch with the dead rank ended with %d\n", MPI_Win_unlock(2, window));
    for (int epoch = 0; epoch < 3; ++epoch) {
      const int locked = MPI_Win_lock(MPI_LOCK_SHARED, 1, 0, window);
      const int put = MPI_Put(&epoch, 1, MPI_INT, 1, 0, 1, MPI_INT, window);
      const int flushed = argc > 1 ? MPI_Win_flush(1, window) : MPI_Win_flush_all(window);
      printf("survivors: lock %d put %d flush %d unlock %d\n", locked, put, flushed,
             MPI_Win_unlock(1, window));
    }
    MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
  }
  fflush(stdout);
  usleep(100000);
  _exit(0);
}
