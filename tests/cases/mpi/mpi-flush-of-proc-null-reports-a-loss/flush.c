// A halo exchange on a line of ranks. The ends have MPI_PROC_NULL for a neighbour.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank, size, wrong = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const int control = argc > 1;
  const int next = rank + 1 < size ? rank + 1 : MPI_PROC_NULL;
  int failed = 0;
  for (int round = 0; round < 20; ++round) {
    int* halo;
    MPI_Win win;
    MPI_Win_allocate(sizeof(int), sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &halo, &win);
    MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
    MPI_Win_lock_all(0, win);
    MPI_Put(&round, 1, MPI_INT, next, 0, 1, MPI_INT, win);
    if (!control || next != MPI_PROC_NULL) failed += MPI_Win_flush(next, win) != MPI_SUCCESS;
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Win_sync(win);
    wrong += rank > 0 && *halo != round;
    failed += MPI_Win_unlock_all(win) != MPI_SUCCESS;
    failed += MPI_Win_free(&win) != MPI_SUCCESS;
  }
  printf("rank %d: failed %d wrong %d\n", rank, failed, wrong);
  MPI_Finalize();
}
