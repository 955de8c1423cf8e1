// Two nonblocking allreduces between groups, of the call's number.
// Rank 1 gives the first a count of 0.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm both;
  MPI_Intercomm_create(MPI_COMM_SELF, 0, MPI_COMM_WORLD, !rank, 0, &both);
  MPI_Comm_set_errhandler(both, MPI_ERRORS_RETURN);
  for (int call = 1; call <= 2; ++call) {
    const int count = rank == 1 && call == 1 && !getenv("CONTROL") ? 0 : 1;
    int sum = 0;
    MPI_Request request;
    int error = MPI_Iallreduce(&call, &sum, count, MPI_INT, MPI_SUM, both, &request);
    if (error == MPI_SUCCESS) error = MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (error == MPI_SUCCESS && count == 1 && sum != call) {
      printf("wrong: call %d gave rank %d the sum %d\n", call, rank, sum);
      MPI_Abort(MPI_COMM_WORLD, 1);
    }
  }
  puts("through");
  MPI_Finalize();
}
