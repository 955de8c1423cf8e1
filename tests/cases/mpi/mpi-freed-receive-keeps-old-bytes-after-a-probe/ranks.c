// Rank 0 frees a receive with gaps. Rank 1 sends to it synchronously, and then sends a second
// message, which rank 0 finds with MPI_Probe.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { count = 100, rounds = 40 };

int main(void) {
  static int buffer[2 * count];
  int rank, stale = 0;
  const int stride = getenv("CONTROL") ? 1 : 2;
  MPI_Datatype spread;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Type_vector(count, 1, stride, MPI_INT, &spread);
  MPI_Type_commit(&spread);
  for (int round = 1; round <= rounds; ++round) {
    if (rank == 0) {
      MPI_Request request;
      MPI_Irecv(buffer, 1, spread, 1, 1, MPI_COMM_WORLD, &request);
      MPI_Request_free(&request);
      MPI_Barrier(MPI_COMM_WORLD);
      usleep(10000);
      MPI_Probe(1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      stale += buffer[(count - 1) * stride] != round;
      MPI_Recv(NULL, 0, MPI_INT, 1, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    } else {
      buffer[count - 1] = round;
      MPI_Barrier(MPI_COMM_WORLD);
      MPI_Ssend(buffer, count, MPI_INT, 0, 1, MPI_COMM_WORLD);
      MPI_Send(NULL, 0, MPI_INT, 0, 2, MPI_COMM_WORLD);
    }
  }
  if (rank == 0) printf("%d of %d buffers had their old bytes\n", stale, rounds);
  MPI_Finalize();
}
