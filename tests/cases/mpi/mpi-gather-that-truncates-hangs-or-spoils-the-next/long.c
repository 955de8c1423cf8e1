// usage: long [control]
// In turn, each rank's part of a gather is too long. The root says whether that gave the error of a
// truncation, and whether the next gather was right.
#include <mpi.h>
#include <stdio.h>

enum { ranks = 4, root = 1 };

int main(int argc, char** argv) {
  const MPI_Comm world = MPI_COMM_WORLD;
  int rank, class, all[ranks];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(world, &rank);
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  for (int culprit = 0; culprit < ranks; ++culprit) {
    const int stale[] = {-1, -1}, count = rank == culprit && argc == 1 ? 2 : 1;
    MPI_Error_class(MPI_Gather(stale, count, MPI_INT, all, 1, MPI_INT, root, world), &class);
    int is_right = class == (argc == 1 ? MPI_ERR_TRUNCATE : MPI_SUCCESS);
    is_right &= MPI_Gather(&rank, 1, MPI_INT, all, 1, MPI_INT, root, world) == MPI_SUCCESS;
    for (int other = 0; rank == root && other < ranks; ++other) is_right &= all[other] == other;
    if (rank == root) puts(is_right ? "right" : "wrong"), fflush(stdout);
  }
  return MPI_Finalize();
}
