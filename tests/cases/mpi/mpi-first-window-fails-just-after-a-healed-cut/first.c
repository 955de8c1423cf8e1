// usage: first FILE SECONDS
// The ranks wait for the file, which is made once the cut has healed. They pass a barrier, wait
// that long, and make their first window.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  printf("ready\n"), fflush(stdout);
  while (access(argv[1], F_OK) != 0) usleep(1000);
  MPI_Barrier(MPI_COMM_WORLD);
  usleep(1e6 * atof(argv[2]));
  long* values;
  MPI_Win window;
  const int error = MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &values, &window);
  printf("%s\n", error == MPI_SUCCESS ? "made" : "failed"), fflush(stdout);
  if (error == MPI_SUCCESS) MPI_Win_free(&window);
  MPI_Finalize();
}
