#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  int sum = 1;
  MPI_Init(&argc, &argv);
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  printf("the sum is %d\n", sum);
  return MPI_Finalize();
}
