// Rank 3 leaves its receive to MPI_Finalize, and rank 0 sends to it while the two are cut off.
// Among eight ranks, the barrier in that call has no message between those two.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  static int rank, value;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 3) {
    MPI_Request request;
    MPI_Irecv(&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
    MPI_Request_free(&request);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  puts("ready");
  for (int i = 0; i < 3000 && access(argv[1], F_OK) != 0; ++i) usleep(10000);
  if (rank == 0) MPI_Send(&(int){42}, 1, MPI_INT, 3, 0, MPI_COMM_WORLD);
  MPI_Finalize();
  if (rank == 3) printf("the answer is %d\n", value);
}
