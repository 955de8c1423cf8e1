// usage: case FILE [control]
// Each rank opens the file by itself, and rank 0 locks all of it. Rank 2 reads while rank 1 writes.
#define main main_of_the_fixed_case
#include "../mpi-atomic-write-waits-for-another-ranks-own-lock/apart.c"
#undef main

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  name = argv[1];
  try_under(MPI_COMM_SELF, rank == OWNER && argc == 2, F_SETLK, (struct flock){F_WRLCK});
  return MPI_Finalize();
}
