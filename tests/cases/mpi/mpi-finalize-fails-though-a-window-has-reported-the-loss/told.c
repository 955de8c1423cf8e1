// usage: told fence|request [control]
// Rank 1 dies, and rank 0 learns that from MPI_Win_fence, or from the request of an MPI_Rget. In
// the control a receive fails as well.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>

static int get_until_failure(MPI_Win window) {
  long value;
  MPI_Request request;
  int error = MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
  while (error == MPI_SUCCESS) {
    error = MPI_Rget(&value, 1, MPI_LONG, 1, 0, 1, MPI_LONG, window, &request);
    if (error == MPI_SUCCESS) error = MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  return error;
}

int main(int argc, char** argv) {
  int rank;
  long* values;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &values, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  if (rank == 1) {
    MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    raise(SIGKILL);
  }
  MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
  const int fences = strcmp(argv[1], "fence") == 0;
  if (fences ? MPI_Win_fence(0, window) : get_until_failure(window)) puts("the call failed");
  if (argc > 2) MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  printf("finalize gave %d\n", MPI_Finalize());
}
