// A gather on an intercommunicator, in which the root's neighbour takes no part and gives counts of
// 0. Then all members try an allreduce that Open MPI refuses, and fall back to one that it takes.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(void) {
  MPI_Init(NULL, NULL);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank, parts[2];
  MPI_Comm half, both;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int is_odd = rank % 2;
  MPI_Comm_split(MPI_COMM_WORLD, is_odd, rank, &half);
  MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, !is_odd, 0, &both);
  const int root = is_odd ? 0 : rank == 0 ? MPI_ROOT : MPI_PROC_NULL;
  if (!getenv("CONTROL")) MPI_Gather(&rank, is_odd, MPI_INT, parts, rank == 0, MPI_INT, root, both);

  double own = 1, all = 0;
  int error = MPI_Allreduce(&own, &all, 1, MPI_DOUBLE, MPI_BOR, both);
  if (error != MPI_SUCCESS) error = MPI_Allreduce(&own, &all, 1, MPI_DOUBLE, MPI_SUM, both);
  printf("%s: error %d, sum %g\n", error == MPI_SUCCESS && all == 2 ? "right" : "wrong", error,
         all);
  MPI_Finalize();
}
