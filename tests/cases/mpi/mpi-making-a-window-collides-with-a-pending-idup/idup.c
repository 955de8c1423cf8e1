// Makes a window while an MPI_Comm_idup of the same communicator is under way. With an argument,
// that has ended first.
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  int rank, size, *cell;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int round = 0; round < 50; ++round) {
    MPI_Comm copy;
    MPI_Request making;
    MPI_Win window;
    MPI_Comm_idup(MPI_COMM_WORLD, &copy, &making);
    if (argc > 1) MPI_Wait(&making, MPI_STATUS_IGNORE);
    MPI_Win_allocate(sizeof(int), sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &cell, &window);
    MPI_Wait(&making, MPI_STATUS_IGNORE);
    MPI_Win_fence(0, window);
    MPI_Put(&rank, 1, MPI_INT, (rank + 1) % size, 0, 1, MPI_INT, window);
    MPI_Win_fence(0, window);
    if (*cell != (rank + size - 1) % size) MPI_Abort(MPI_COMM_WORLD, 1);
    MPI_Win_free(&window);
    MPI_Barrier(copy);
    MPI_Comm_free(&copy);
  }
  if (rank == 0) puts("all rounds done");
  return MPI_Finalize();
}
