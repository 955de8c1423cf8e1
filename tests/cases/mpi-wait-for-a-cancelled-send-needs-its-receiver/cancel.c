// Rank 0 cancels a send, waits for it, and makes a file. Rank 1 looks for that without calling MPI.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank;
  MPI_Request send;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    MPI_Issend(&rank, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, &send);
    MPI_Cancel(&send), MPI_Wait(&send, MPI_STATUS_IGNORE);
    fclose(fopen(argv[1], "w"));
  } else {
    for (int looks = 0; looks < 500 && access(argv[1], F_OK) != 0; ++looks) usleep(10000);
    puts(access(argv[1], F_OK) == 0 ? "local" : "waiting"), fflush(stdout);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
