// usage: case FILE
// Rank 2 dies, but a child of it keeps its descriptors for a while. The others close the file in
// turn, and the last says whether it is still there.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank, nothing[3];
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int mode = MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE;
  if (MPI_File_open(MPI_COMM_WORLD, argv[1], mode, MPI_INFO_NULL, &file)) return 1;
  MPI_Gather(&rank, 1, MPI_INT, nothing, 1, MPI_INT, 2, MPI_COMM_WORLD);
  if (rank == 2) {
    if (!getenv("CONTROL") && fork() == 0) {
      setsid();
      _exit(sleep(2));
    }
    usleep(100000);
    raise(SIGKILL);
  }
  if (rank == 1) MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  if (rank == 0) MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
  if (rank == 1) puts(access(argv[1], F_OK) == 0 ? "there" : "gone");
  return MPI_Finalize();
}
