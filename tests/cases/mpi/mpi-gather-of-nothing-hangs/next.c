// In each gather of nothing, some ranks name an empty type and the others a count of 0. The root
// says how many of the gathers that follow those were right.
#include <mpi.h>
#include <stdio.h>

enum { ranks = 4, root = 1 };

int main(int argc, char** argv) {
  const MPI_Comm world = MPI_COMM_WORLD;
  int rank, right = 0;
  MPI_Datatype empty;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(world, &rank);
  MPI_Type_contiguous(0, MPI_INT, &empty), MPI_Type_commit(&empty);
  for (int choice = 0; choice < 2 << ranks; ++choice) {
    const int count = choice >> rank & 1, in_place = rank == root && choice >> ranks;
    const MPI_Datatype type = count ? empty : MPI_INT;
    int all[ranks] = {-1, -1, -1, -1}, is_right = 1;
    MPI_Gather(in_place ? MPI_IN_PLACE : &rank, count, type, all, count, type, root, world);
    MPI_Gather(&choice, 1, MPI_INT, all, 1, MPI_INT, root, world);
    for (int other = 0; other < ranks; ++other) is_right &= all[other] == choice;
    right += is_right;
  }
  if (rank == root) printf("%d\n", right);
  return MPI_Finalize();
}
