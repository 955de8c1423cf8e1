// usage: case PLUGIN early|late
#include <dlfcn.h>
#include <mpi.h>
#include <signal.h>
#include <string.h>

int main(int argc, char** argv) {
  int rank;
  if (strcmp(argv[2], "early") == 0) dlopen(argv[1], RTLD_NOW);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  void (*work)(void) = dlsym(dlopen(argv[1], RTLD_NOW), "work");
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) {
    raise(SIGKILL);
  } else if (rank == 1) {
    MPI_Recv(NULL, 0, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  } else {
    work();
    MPI_Send(NULL, 0, MPI_INT, 1, 1, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
