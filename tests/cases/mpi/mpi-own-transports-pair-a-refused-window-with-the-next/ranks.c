// Two windows, of which rank 1 gives the first a negative size. Rank 0 reads rank 1's part of each.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int call = 1; call <= 2; ++call) {
    int shown = call, got = call;
    const MPI_Aint size =
        rank == 1 && call == 1 && !getenv("CONTROL") ? -1 : (MPI_Aint)sizeof(shown);
    MPI_Win window;
    if (MPI_Win_create(&shown, size, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window) != MPI_SUCCESS)
      continue;
    MPI_Win_fence(0, window);
    if (rank == 0) MPI_Get(&got, 1, MPI_INT, 1, 0, 1, MPI_INT, window);
    MPI_Win_fence(0, window);
    if (got != call) {
      printf("wrong: a get from window %d has read window %d\n", call, got);
      MPI_Abort(MPI_COMM_WORLD, 1);
    }
    MPI_Win_free(&window);
  }
  puts("through");
  MPI_Finalize();
}
