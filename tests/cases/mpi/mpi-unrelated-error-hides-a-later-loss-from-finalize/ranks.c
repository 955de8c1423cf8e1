// Rank 0 tries whether it can spawn, long before any fault. Later it sends to rank 1, which is
// killed without having received that. No call names the loss before MPI_Finalize.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0, value = 1;
  MPI_Comm children;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  if (rank == 0 && strcmp(argv[1], "spawn") == 0)
    MPI_Comm_spawn("true", MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &children,
                   MPI_ERRCODES_IGNORE);
  if (rank == 0 && strcmp(argv[1], "call") == 0)
    MPI_Comm_call_errhandler(MPI_COMM_WORLD, MPI_ERR_OTHER);
  int pid = getpid();
  MPI_Bcast(&pid, 1, MPI_INT, 1, MPI_COMM_WORLD);
  while (rank == 1) pause();
  const int sent = MPI_Send(&value, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
  kill(pid, SIGKILL);
  sleep(1);
  printf("send %d, finalize %d\n", sent, MPI_Finalize());
}
