// Rank 1 holds some memory, in MB, and is killed, as by the OOM killer. Rank 0 waits for it.
#include <mpi.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  int rank, word;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const size_t bytes = (size_t)atoi(arguments[1]) << 20;
  char* volatile field = malloc(bytes + 1);
  if (rank == 1) memset(field, 1, bytes);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) usleep(200000), raise(SIGKILL);
  MPI_Recv(&word, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Finalize();
}
