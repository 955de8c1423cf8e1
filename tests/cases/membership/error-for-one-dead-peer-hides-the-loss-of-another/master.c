// Rank 2 dies, and a wildcard of rank 0 fails for that. Later rank 3 dies. One more send to rank 2
// fails, unless there is an argument. Rank 0 then waits for a result from any source.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const int control = argc > 1;
  int rank, value = 0, done = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  // Each victim dies when rank 0 tells it to, and so after rank 0 has left the barrier.
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank >= 2)
    MPI_Recv(&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE), raise(SIGKILL);
  if (rank == 1) MPI_Recv(&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 0) {
    MPI_Send(&value, 1, MPI_INT, 2, 0, MPI_COMM_WORLD);
    if (MPI_Recv(&value, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE))
      puts("told of the first loss");
    MPI_Send(&value, 1, MPI_INT, 3, 0, MPI_COMM_WORLD), sleep(1);
    if (!control && MPI_Send(&value, 1, MPI_INT, 2, 0, MPI_COMM_WORLD))
      puts("a send to the first fails, as it must");
    MPI_Request request;
    int error = MPI_Irecv(&value, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &request);
    for (const double end = MPI_Wtime() + 8; !error && !done && MPI_Wtime() < end; usleep(1000))
      error = MPI_Test(&request, &done, MPI_STATUS_IGNORE);
    puts(error ? "told of the second loss" : "never told of the second loss");
    MPI_Send(&value, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
