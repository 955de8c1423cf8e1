// An allreduce on each of many communicators. One rank gives it a negative count.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  int rank, size;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int round = 1; round <= 60; ++round) {
    MPI_Comm comm;
    MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    MPI_Barrier(MPI_COMM_WORLD);
    const int count = rank == round % size && !getenv("CONTROL") ? -1 : 1;
    const int term = 1 << 4 * rank;
    int sum = 0;
    const int error = MPI_Allreduce(&term, &sum, count, MPI_INT, MPI_SUM, comm);
    if (error == MPI_SUCCESS && sum != 0x1111)
      printf("wrong: round %d gave rank %d the sum %#x, and not 0x1111\n", round, rank, sum);
    MPI_Comm_free(&comm);
  }
  puts("through");
  MPI_Finalize();
}
