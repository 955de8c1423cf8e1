// usage: cancel barrier|finalize [control]
// Rank 0 starts a large send, cancels it and waits. Rank 1 never receives. It frees the
// communicator, as every rank does, and then goes to a barrier or straight to MPI_Finalize.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static char block[1 << 20];

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm comm;
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  if (rank == 0) {
    MPI_Request request;
    MPI_Status status;
    int cancelled;
    usleep(300000);
    MPI_Isend(block, sizeof block, MPI_BYTE, 1, 0, comm, &request);
    MPI_Cancel(&request);
    MPI_Wait(&request, &status);
    MPI_Test_cancelled(&status, &cancelled);
    printf("cancelled: %d\n", cancelled), fflush(stdout);
  }
  if (argc > 2) MPI_Barrier(MPI_COMM_WORLD);
  MPI_Comm_free(&comm);
  if (strcmp(argv[1], "barrier") == 0) MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
