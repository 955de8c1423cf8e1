// usage: case FILE
// Asks for a new scratch file, under a name that is taken.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int mode = MPI_MODE_CREATE | MPI_MODE_EXCL | MPI_MODE_RDWR |
                   (getenv("CONTROL") ? 0 : MPI_MODE_DELETE_ON_CLOSE);
  MPI_File file;
  if (MPI_File_open(MPI_COMM_WORLD, argv[1], mode, MPI_INFO_NULL, &file) != MPI_SUCCESS)
    puts("refused");
  MPI_Finalize();
}
