// Rank 3 dies. The error of each later making of a communicator must be that of a loss.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

static MPI_Comm half, both, grid;
static int rank;

static int make(int kind) {
  const MPI_Comm world = MPI_COMM_WORLD;
  const int side = 4, yes = 1, ends[] = {1, 2, 3, 4}, edges[] = {1, 0, 3, 2};
  MPI_Comm made;
  MPI_Group all;
  MPI_Comm_group(world, &all);
  switch (kind) {
    case 0: return MPI_Cart_create(world, 1, &side, &yes, 0, &made);
    case 1: return MPI_Intercomm_create(half, 0, world, rank < 2 ? 2 : 0, 1, &made);
    case 2: return MPI_Graph_create(world, side, ends, edges, 0, &made);
    case 3: return MPI_Cart_sub(grid, &yes, &made);
    case 4: return MPI_Comm_dup(world, &made);
    case 5: return MPI_Comm_split(world, 0, 0, &made);
    case 6: return MPI_Comm_create(world, all, &made);
    case 7: return MPI_Comm_split_type(world, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &made);
    case 8: return MPI_Intercomm_merge(both, 0, &made);
    case 9: return MPI_Comm_split(both, 0, 0, &made);
    default: return MPI_Comm_dup(both, &made);
  }
}

int main(int argc, char** argv) {
  enum { kinds = 11 };
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &half);
  MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, rank < 2 ? 2 : 0, 0, &both);
  MPI_Cart_create(MPI_COMM_WORLD, 1, (int[]){4}, (int[]){0}, 0, &grid);
  const int has_death = !getenv("CONTROL");
  if (rank < 3) MPI_Send(NULL, 0, MPI_INT, 3, 0, MPI_COMM_WORLD);
  for (int other = 0; rank == 3 && other < 3; ++other)
    MPI_Recv(NULL, 0, MPI_INT, other, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 3 && has_death) raise(SIGKILL);
  if (has_death) MPI_Recv(NULL, 0, MPI_INT, 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  for (int kind = 0; kind < kinds; ++kind) {
    const int error = make(kind);
    if (error != (has_death ? MPI_ERR_OTHER : MPI_SUCCESS))
      printf("wrong: making %d gave rank %d the error %d\n", kind, rank, error);
  }
  puts("through");
  MPI_Finalize();
}
