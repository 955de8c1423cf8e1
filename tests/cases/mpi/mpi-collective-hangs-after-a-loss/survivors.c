// The last rank dies. Each of the others then calls MPI_Allreduce, and says when it has returned an
// error.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>

int main(int argc, char** argv) {
  int rank, size, one = 1, sum;
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank),
      MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (MPI_Barrier(MPI_COMM_WORLD) == MPI_SUCCESS && rank == size - 1) raise(SIGKILL);
  const int outcome = MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  printf("rank %d got %s\n", rank, outcome == MPI_SUCCESS ? "a false success" : "an error"),
      fflush(stdout);
  return MPI_Finalize();
}
