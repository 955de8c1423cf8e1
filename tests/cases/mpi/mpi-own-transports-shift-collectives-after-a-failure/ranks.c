// Two allreduces of the call's number. Rank 1 gives the first a negative count.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int call = 1; call <= 2; ++call) {
    const int count = rank == 1 && call == 1 && !getenv("CONTROL") ? -1 : 1;
    int sum = 0;
    const int error = MPI_Allreduce(&call, &sum, count, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (error == MPI_SUCCESS && sum != 2 * call) {
      printf("wrong: call %d gave rank %d the sum %d\n", call, rank, sum);
      MPI_Abort(MPI_COMM_WORLD, 1);
    }
  }
  puts("through");
  MPI_Finalize();
}
