// The ranks make a window and free it while they round upwards, unless the argument is 1. Back at
// the usual rounding, rank 0 adds 1e-30 to a 1 in a new window of rank 1, which computes meanwhile.
#include <fenv.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank;
  double value = 1, tiny = 1e-30;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (!atoi(argv[1])) fesetround(FE_UPWARD);
  MPI_Win_create(NULL, 0, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_free(&window);
  fesetround(FE_TONEAREST);

  MPI_Win_create(&value, sizeof value, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  for (int round = 0; rank == 0 && round < 100; ++round) {
    MPI_Win_lock(MPI_LOCK_SHARED, 1, 0, window);
    MPI_Accumulate(&tiny, 1, MPI_DOUBLE, 1, 0, 1, MPI_DOUBLE, MPI_SUM, window);
    MPI_Win_unlock(1, window);
  }
  if (rank == 1) sleep(1);
  MPI_Win_free(&window);
  if (rank == 1) printf("the sum is %.17g\n", value);
  return MPI_Finalize();
}
