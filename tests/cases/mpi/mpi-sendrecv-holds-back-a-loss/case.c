// usage: case sendrecv|requests
// Rank 0 passes 1 MB on to rank 1, which is busy for 15 s, and receives from rank 2, which dies.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static char out[1 << 20], in[1 << 20];

int main(int argc, char** argv) {
  int rank, error;
  MPI_Request requests[2];
  MPI_Status statuses[2];
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sleep(1);
  if (rank == 2) raise(SIGKILL);
  if (rank == 1) {
    sleep(15);
    MPI_Recv(in, sizeof in, MPI_CHAR, 0, 0, MPI_COMM_WORLD, statuses);
  } else {
    const double start = MPI_Wtime();
    if (strcmp(argv[1], "sendrecv") == 0) {
      error = MPI_Sendrecv(out, sizeof out, MPI_CHAR, 1, 0, in, sizeof in, MPI_CHAR, 2, 0,
                           MPI_COMM_WORLD, statuses);
    } else {
      MPI_Isend(out, sizeof out, MPI_CHAR, 1, 0, MPI_COMM_WORLD, &requests[0]);
      MPI_Irecv(in, sizeof in, MPI_CHAR, 2, 0, MPI_COMM_WORLD, &requests[1]);
      error = MPI_Waitall(2, requests, statuses);
    }
    printf("%s %.0f\n", error == MPI_SUCCESS ? "succeeded" : "failed", MPI_Wtime() - start);
    // Rank 1 gets this if the long send has been taken back.
    MPI_Send(NULL, 0, MPI_CHAR, 1, 0, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
