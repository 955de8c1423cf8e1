// Splits the intercommunicator of the even and the odd ranks by machine. Rank 5 stays out.
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank, place = -1, others = -1;
  MPI_Comm half, both, near;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank % 2, 0, &half);
  MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, 1 - rank % 2, 0, &both);
  MPI_Comm_split_type(both, rank == 5 ? MPI_UNDEFINED : MPI_COMM_TYPE_SHARED, -rank, MPI_INFO_NULL,
                      &near);
  if (near != MPI_COMM_NULL) {
    MPI_Comm_rank(near, &place);
    MPI_Allreduce(&rank, &others, 1, MPI_INT, MPI_SUM, near);
    MPI_Comm_free(&near);
  }
  const int places[] = {1, 0, 0, 0, 0, -1}, sums[] = {1, 2, 1, 4, 3, -1};
  puts(place == places[rank] && others == sums[rank] ? "right" : "wrong");
  MPI_Finalize();
}
