// Rank 0's error handler throws, as MPI::ERRORS_THROW_EXCEPTIONS does. After a wait has failed, it
// posts a receive from a survivor, and cleans up whatever is left of the failed operation.
#include <mpi.h>
#include <signal.h>

#include <cstdio>
#include <cstdlib>
#include <string>

void throw_it(MPI_Comm*, int* error, ...) {
  throw *error;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const bool throws = std::atoi(argv[1]) == 0;
  const bool dies = argc > 2;
  int rank = 0;
  int two[2] = {1, 2};
  int value = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Errhandler handler = MPI_ERRORS_RETURN;
  if (throws && rank == 0) MPI_Comm_create_errhandler(throw_it, &handler);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
  if (rank == 1) {
    if (dies) raise(SIGKILL);
    MPI_Send(two, 2, MPI_INT, 0, 0, MPI_COMM_WORLD);
  } else if (rank == 2) {
    MPI_Recv(&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    value = 42;
    MPI_Send(&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
  } else {
    MPI_Request failed, next;
    MPI_Irecv(two, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, &failed);
    try {
      MPI_Wait(&failed, MPI_STATUS_IGNORE);
    } catch (int) {
    }
    std::printf("the failed request's handle is %s\n",
                failed == MPI_REQUEST_NULL ? "null" : "kept");
    MPI_Irecv(&value, 1, MPI_INT, 2, 0, MPI_COMM_WORLD, &next);
    if (failed != MPI_REQUEST_NULL) MPI_Cancel(&failed);
    MPI_Ssend(two, 1, MPI_INT, 2, 0, MPI_COMM_WORLD);
    MPI_Status status;
    int cancelled = 0;
    MPI_Wait(&next, &status);
    MPI_Test_cancelled(&status, &cancelled);
    std::printf("received %d, cancelled %d\n", value, cancelled);
  }
  MPI_Finalize();
}
