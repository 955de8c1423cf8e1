// usage: case before|after
// Rank 0 frees a communicator before or after it waits for a receive on it. The sender dies.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, value;
  MPI_Comm comm;
  MPI_Request request;
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  MPI_Comm_rank(comm, &rank);
  if (rank == 1) {
    sleep(1);
    raise(SIGKILL);
  }
  MPI_Irecv(&value, 1, MPI_INT, 1, 0, comm, &request);
  if (strcmp(argv[1], "before") == 0) MPI_Comm_free(&comm);
  puts("ready");
  if (MPI_Wait(&request, MPI_STATUS_IGNORE) != MPI_SUCCESS) puts("returned");
  if (comm != MPI_COMM_NULL) MPI_Comm_free(&comm);
  MPI_Finalize();
}
