// Sends the inside of an array of 512 MB, row by row as one datatype. Each rank prints by how many
// MB its peak grew in the call.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>

static long peak(void) {
  struct rusage used;
  getrusage(RUSAGE_SELF, &used);
  return used.ru_maxrss >> 10;
}

int main(void) {
  enum { side = 8192 };
  int rank;
  MPI_Datatype inside;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  double* array = memset(malloc(8L * side * side), rank + 1, 8L * side * side);
  MPI_Type_vector(side, side - 2, side, MPI_DOUBLE, &inside);
  MPI_Type_commit(&inside);
  MPI_Barrier(MPI_COMM_WORLD);
  const long before = peak();
  const double start = MPI_Wtime();
  if (rank == 0) MPI_Send(array + 1, 1, inside, 1, 0, MPI_COMM_WORLD);
  if (rank == 1) MPI_Recv(array + 1, 1, inside, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  printf("grew %ld MB in %.2f s\n", peak() - before, MPI_Wtime() - start);
  return MPI_Finalize();
}
