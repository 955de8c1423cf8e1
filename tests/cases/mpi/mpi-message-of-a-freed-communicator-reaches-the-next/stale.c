// Rank 0 sends a message that rank 1 never receives, as a late status report is. Both free that
// communicator, and make another. With an argument, the message arrives before rank 1 frees it.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const int slow = argc > 1 ? 1 : 0;
  int rank, value = 111;
  MPI_Comm first, second;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_dup(MPI_COMM_WORLD, &first);
  if (rank == slow) usleep(200000);
  if (rank == 0) MPI_Send(&value, 1, MPI_INT, 1, 0, first);
  MPI_Comm_free(&first);
  MPI_Comm_dup(MPI_COMM_WORLD, &second);
  value = 222;
  if (rank == 0) MPI_Send(&value, 1, MPI_INT, 1, 0, second);
  if (rank == 1)
    MPI_Recv(&value, 1, MPI_INT, 0, 0, second, MPI_STATUS_IGNORE), printf("got %d\n", value);
  MPI_Finalize();
}
