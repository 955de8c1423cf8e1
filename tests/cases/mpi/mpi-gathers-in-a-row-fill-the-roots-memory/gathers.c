// The root comes a second late to many gathers in a row. It says whether another rank has finished
// them all by then, which leaves all that rank's parts in the root's memory.
#include <mpi.h>
#include <stdio.h>

enum { rounds = 200, most_ranks = 4 };

int main(int argc, char** argv) {
  const MPI_Comm world = MPI_COMM_WORLD;
  int rank, all[most_ranks], is_ahead = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(world, &rank);
  MPI_Barrier(world);
  for (const double end = MPI_Wtime() + 1; rank == 0 && !is_ahead && MPI_Wtime() < end;)
    MPI_Iprobe(1, 0, world, &is_ahead, MPI_STATUS_IGNORE);
  for (int round = 0; round < rounds; ++round)
    MPI_Gather(&rank, 1, MPI_INT, all, 1, MPI_INT, 0, world);
  if (rank == 1) MPI_Send(NULL, 0, MPI_INT, 0, 0, world);
  if (rank == 0) {
    MPI_Recv(NULL, 0, MPI_INT, 1, 0, world, MPI_STATUS_IGNORE);
    puts(is_ahead ? "ran ahead" : "kept pace");
  }
  MPI_Finalize();
}
