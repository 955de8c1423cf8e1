// On each of several windows, some ranks are refused a fence: for its assertions, or within a lock.
// Every rank then makes a good one. It may succeed only if all were refused.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  int rank, cell;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int refused = getenv("CONTROL") ? 15 : 1; refused <= 15; ++refused) {
    MPI_Win window;
    MPI_Win_create(&cell, sizeof(cell), 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
    int error;
    if ((refused >> rank & 1) == 0) {
      error = MPI_Win_fence(0, window);
    } else if (rank % 2 == 0) {
      error = MPI_Win_fence(-1, window);
    } else {
      MPI_Win_lock(MPI_LOCK_SHARED, rank, 0, window);
      error = MPI_Win_fence(0, window);
      MPI_Win_unlock(rank, window);
    }
    // For some sets, the others must return though the refused ranks make no further fence.
    if (refused % 3 == 0) MPI_Barrier(MPI_COMM_WORLD);
    if (error == MPI_SUCCESS || (MPI_Win_fence(0, window) == MPI_SUCCESS) != (refused == 15)) {
      printf("wrong: at rank %d, with the set %d refused\n", rank, refused);
      MPI_Abort(MPI_COMM_WORLD, 1);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Win_free(&window);
  }
  puts("through");
  MPI_Finalize();
}
