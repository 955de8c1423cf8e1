// usage: beside FILE
// Rank 2 is cut off once the file is there. The others are in a fence then, and afterwards go on
// with each other.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, *word, heard;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(sizeof(int), 1, MPI_INFO_NULL, MPI_COMM_WORLD, &word, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  MPI_Win_fence(0, window);
  puts("ready"), fflush(stdout);
  while (rank == 2 || access(argv[1], F_OK) != 0) usleep(1000);
  const int fenced = MPI_Win_fence(0, window), other = 1 - rank;
  int error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, other, 0, window);
  error |= MPI_Put(&rank, 1, MPI_INT, other, 0, 1, MPI_INT, window);
  error |= MPI_Win_unlock(other, window);
  error |= MPI_Sendrecv(&rank, 1, MPI_INT, other, 0, &heard, 1, MPI_INT, other, 0, MPI_COMM_WORLD,
                        MPI_STATUS_IGNORE);
  printf("fence %d, survivors %d\n", fenced, error), fflush(stdout);
  pause();
}
