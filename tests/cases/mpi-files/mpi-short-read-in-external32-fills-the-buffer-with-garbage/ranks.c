// Reads up to 1000 ints from a file that has 3, into an array that is filled with a default.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int numbers[1000] = {1, 2, 3}, count = 0, changed = 0;
  MPI_File file;
  MPI_Status status;
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_view(file, 0, MPI_INT, MPI_INT, atoi(argv[2]) ? "native" : "external32",
                    MPI_INFO_NULL);
  MPI_File_write_at(file, 0, numbers, 3, MPI_INT, &status);
  for (int at = 0; at < 1000; ++at) numbers[at] = -7;
  MPI_File_read_at(file, 0, numbers, 1000, MPI_INT, &status);
  MPI_Get_count(&status, MPI_INT, &count);
  for (int at = count; at < 1000; ++at) changed += numbers[at] != -7;
  printf("read %d\nchanged %d\n", count, changed);
  MPI_File_close(&file);
  MPI_Finalize();
}
