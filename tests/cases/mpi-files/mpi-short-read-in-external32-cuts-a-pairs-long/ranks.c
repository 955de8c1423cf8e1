// The file ends after the long of an MPI_LONG_INT.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  struct {
    long value;
    int index;
  } pair = {-1, -1};
  long value = 5;
  MPI_File file;
  MPI_File_open(MPI_COMM_SELF, argv[2], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_view(file, 0, MPI_BYTE, MPI_BYTE, "external32", MPI_INFO_NULL);
  MPI_File_write(file, &value, 1, MPI_LONG, MPI_STATUS_IGNORE);
  if (atoi(argv[1])) MPI_File_write(file, &pair.index, 1, MPI_INT, MPI_STATUS_IGNORE);
  MPI_File_read_at(file, 0, &pair, 1, MPI_LONG_INT, MPI_STATUS_IGNORE);
  printf("read %ld\n", pair.value);
  MPI_File_close(&file);
  MPI_Finalize();
}
