// Each rank writes 5 longs with MPI_File_write_all, and says what its status counts.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0, count = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  long numbers[5] = {1, 2, 3, 4, 5};
  MPI_File file;
  MPI_Status status;
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_view(file, 20 * rank, MPI_LONG, MPI_LONG, "external32", MPI_INFO_NULL);
  (atoi(argv[2]) ? MPI_File_write : MPI_File_write_all)(file, numbers, 5, MPI_LONG, &status);
  MPI_Get_count(&status, MPI_LONG, &count);
  printf("count %d\n", count);
  MPI_File_close(&file);
  MPI_Finalize();
}
