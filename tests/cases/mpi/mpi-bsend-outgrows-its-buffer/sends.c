// Rank 0 attaches room for two messages of 1 MB, and makes up to 100 buffered sends that nobody
// receives. It prints how many have succeeded, and ends the job.
#include <mpi.h>
#include <stdio.h>

static char message[1 << 20], room[2 * (sizeof(message) + MPI_BSEND_OVERHEAD)];

int main(int argc, char** argv) {
  int rank, sent = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Buffer_attach(room, sizeof(room));
  while (rank == 0 && sent < 100 &&
         MPI_Bsend(message, sizeof(message), MPI_CHAR, 1, 0, MPI_COMM_WORLD) == MPI_SUCCESS)
    ++sent;
  if (rank == 0) printf("%d\n", sent), fflush(stdout), MPI_Abort(MPI_COMM_WORLD, 3);
  MPI_Barrier(MPI_COMM_WORLD);
}
