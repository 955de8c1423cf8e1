// usage: case testall|waitall
// Rank 0 has a receive from each of ranks 1 and 2. Rank 2 dies. Rank 1 hears of that first, so it
// sends nothing, and waits to recover together with rank 0.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, values[2], over = 0, error = MPI_SUCCESS;
  MPI_Request requests[2];
  MPI_Status statuses[2];
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 2) {
    sleep(1);
    raise(SIGKILL);
  } else if (rank == 1) {
    if (MPI_Recv(values, 1, MPI_INT, 2, 0, MPI_COMM_WORLD, statuses) == MPI_SUCCESS)
      MPI_Send(values, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
    MPI_Recv(NULL, 0, MPI_INT, 0, 1, MPI_COMM_WORLD, statuses);
  } else {
    for (int index = 0; index < 2; ++index)
      MPI_Irecv(&values[index], 1, MPI_INT, index + 1, 0, MPI_COMM_WORLD, &requests[index]);
    const double start = MPI_Wtime();
    if (strcmp(argv[1], "waitall") == 0) error = MPI_Waitall(2, requests, statuses);
    for (; !over && error == MPI_SUCCESS && MPI_Wtime() - start < 15; usleep(1000))
      error = MPI_Testall(2, requests, &over, statuses);
    printf("%s after %.1f s\n", error == MPI_SUCCESS ? "no error" : "an error",
           MPI_Wtime() - start);
    MPI_Send(NULL, 0, MPI_INT, 1, 1, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
