// Rank 2 dies, and both survivors are told. Rank 1 has a block on its way to rank 0, and calls
// MPI_Finalize, without a receive unless there is an argument. Rank 0 makes an MPI_Ssend to it.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static char block[1 << 20];

int main(int argc, char** argv) {
  int rank, value = 7;
  MPI_Request request;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) usleep(200000), raise(SIGKILL);
  if (MPI_Barrier(MPI_COMM_WORLD) == MPI_SUCCESS) return 2;
  if (rank == 1) {
    MPI_Isend(block, sizeof block, MPI_CHAR, 0, 1, MPI_COMM_WORLD, &request),
        MPI_Request_free(&request);
    if (argc > 1 && !MPI_Recv(&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE))
      puts("received");
  } else {
    usleep(500000);
    puts(MPI_Ssend(&value, 1, MPI_INT, 1, 0, MPI_COMM_WORLD) ? "ssend: error" : "ssend: success");
    MPI_Recv(block, sizeof block, MPI_CHAR, 1, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  MPI_Finalize();
}
