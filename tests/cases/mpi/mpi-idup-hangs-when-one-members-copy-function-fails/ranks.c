// Duplicates the world, with an attribute whose copy function fails at rank 1.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int copy(MPI_Comm comm, int key, void* fails, void* from, void* to, int* is_copied) {
  *is_copied = 0;
  return *(int*)fails ? MPI_ERR_OTHER : MPI_SUCCESS;
}

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  int key, fails = rank == 1 && !getenv("CONTROL");
  MPI_Comm_create_keyval(copy, MPI_COMM_NULL_DELETE_FN, &key, &fails);
  MPI_Comm_set_attr(MPI_COMM_WORLD, key, NULL);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Comm made;
  MPI_Request request;
  int error = MPI_Comm_idup(MPI_COMM_WORLD, &made, &request), done = 0;
  for (const double start = MPI_Wtime(); error == MPI_SUCCESS && !done; usleep(1000)) {
    if (MPI_Wtime() - start > 6) {
      printf("wrong: rank %d still waits\n", rank);
      MPI_Abort(MPI_COMM_WORLD, 1);
    }
    error = MPI_Test(&request, &done, MPI_STATUS_IGNORE);
  }
  printf("rank %d has the error %d\n", rank, error);
  // Neither goes on to MPI_Finalize, which might tell the other.
  MPI_Sendrecv_replace(&error, 1, MPI_INT, !rank, 0, !rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  puts("through");
  MPI_Finalize();
}
