// Rank 1 posts a receive and frees its request. Rank 0 matches it with MPI_Ssend, and says so in a
// second message. Rank 1 receives that one, and looks at the buffer 10 ms later. The argument is
// the stride of the receive's datatype.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { rounds = 100, count = 100 };

int main(int argc, char** argv) {
  static int values[2 * count];
  int rank, stale = 0;
  MPI_Datatype column;
  MPI_Request request;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Type_vector(count, 1, atoi(argv[1]), MPI_INT, &column);
  MPI_Type_commit(&column);
  for (int round = 1; round <= rounds; ++round) {
    if (rank == 0) {
      for (int index = 0; index < count; ++index) values[index] = round;
      MPI_Ssend(values, count, MPI_INT, 1, 0, MPI_COMM_WORLD);
      MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    } else {
      MPI_Irecv(values, 1, column, 0, 0, MPI_COMM_WORLD, &request);
      MPI_Request_free(&request);
      usleep(10000);
      MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      usleep(10000);
      stale += values[0] != round;
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (rank == 1) printf("%d of %d buffers still had the round before\n", stale, rounds);
  return MPI_Finalize();
}
