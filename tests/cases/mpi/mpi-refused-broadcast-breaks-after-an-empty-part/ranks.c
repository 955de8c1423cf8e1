// A gather on an intercommunicator, in which the root's neighbour takes no part. Then all members
// are refused a broadcast, and go on to an allreduce.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm half, both;
  const int is_odd = rank % 2;
  MPI_Comm_split(MPI_COMM_WORLD, is_odd, rank, &half);
  MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, !is_odd, 0, &both);
  const int root = is_odd ? 0 : rank == 0 ? MPI_ROOT : MPI_PROC_NULL;
  int parts[2], own = 1, all = 0;
  if (!getenv("CONTROL")) MPI_Gather(&rank, is_odd, MPI_INT, parts, rank == 0, MPI_INT, root, both);
  MPI_Bcast(&own, -1, MPI_INT, root, both);
  const int error = MPI_Allreduce(&own, &all, 1, MPI_INT, MPI_SUM, both);
  if (error != MPI_SUCCESS || all != 2) printf("wrong: error %d, sum %d\n", error, all);
  puts("through");
  MPI_Finalize();
}
