// usage: rounds [control]
// Rank 0 holds a shared lock, and rank 1 waits for it exclusively. In each of eight rounds the
// other ranks share the lock for 0.2 s, and then meet rank 0. The control leaves rank 1's request
// out.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank;
  long* values;
  MPI_Win window;
  MPI_Comm sharers;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank == 1, 0, &sharers);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &values, &window);
  if (rank == 0) MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1 && argc == 1)
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window), MPI_Win_unlock(0, window);
  for (int round = 0; rank != 1 && round < 8; ++round) {
    if (round == 0) usleep(100000);
    if (rank != 0) {
      const double since = MPI_Wtime();
      MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
      if (rank == 2) printf("waited %.0f ms\n", 1000 * (MPI_Wtime() - since)), fflush(stdout);
      usleep(200000);
      MPI_Win_unlock(0, window);
    }
    MPI_Barrier(sharers);
  }
  if (rank == 0) MPI_Win_unlock(0, window);
  MPI_Win_free(&window);
  MPI_Finalize();
}
