// Rank 0 makes a synchronous send that rank 1 never receives. The argument is the rank that comes
// late. The communicator has them the other way round.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank;
  MPI_Comm reversed;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &reversed);
  MPI_Comm_set_errhandler(reversed, MPI_ERRORS_RETURN);
  if (rank == 0) puts("ready"), fflush(stdout);
  if (rank == atoi(argv[1])) sleep(1);
  if (rank == 0) printf("the send returned %d\n", MPI_Ssend(&rank, 1, MPI_INT, 0, 0, reversed));
  MPI_Comm_free(&reversed);
  return MPI_Finalize();
}
