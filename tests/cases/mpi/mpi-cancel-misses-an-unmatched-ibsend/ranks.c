// The message is longer than the receiver's budget, and has no receive. The control is an
// MPI_Isend.
#include <mpi.h>
#include <stdio.h>

enum { length = 32 << 20 };
static char data[length], attached[length + 4096];

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank, cancelled = 0;
  MPI_Request request;
  MPI_Status status;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Buffer_attach(attached, sizeof attached);
  if (rank == 0) {
    (argc > 1 ? MPI_Isend : MPI_Ibsend)(data, length, MPI_BYTE, 1, 0, MPI_COMM_WORLD, &request);
    MPI_Cancel(&request);
    MPI_Wait(&request, &status);
    MPI_Test_cancelled(&status, &cancelled);
    puts(cancelled ? "good: the send was cancelled" : "bad: the send was not cancelled");
  }
  MPI_Bcast(&cancelled, 1, MPI_INT, 0, MPI_COMM_WORLD);
  if (rank == 1 && !cancelled) MPI_Recv(data, length, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &status);
  MPI_Finalize();
}
