// The last rank dies amid fences. The others print the texts of their errors.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  int rank, size, length, error = MPI_SUCCESS;
  long part;
  char text[MPI_MAX_ERROR_STRING];
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  // The window's ranks differ from the world's.
  MPI_Comm reversed;
  MPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &reversed);
  MPI_Win_create(&part, sizeof(part), 1, MPI_INFO_NULL, reversed, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  for (int round = 0; error == MPI_SUCCESS; ++round) {
    if (round == 20 && rank == size - 1) raise(SIGKILL);
    error = getenv("CONTROL") && round == 20
                ? MPI_Recv(NULL, 0, MPI_INT, size - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
                : MPI_Win_fence(0, window);
  }
  MPI_Error_string(error, text, &length);
  printf("error: %s\n", text);
  fflush(stdout);
  MPI_Finalize();
}
