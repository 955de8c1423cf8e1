// usage: poll FILE BYTES [control]
// In atomic mode, the other ranks read a block again and again until they see rank 0's one write,
// or 10 s have passed. Rank 0 prints how long its write took. The control leaves the mode off.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const int length = atoi(argv[2]);
  char* block = calloc(length, 1);
  int rank;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_atomicity(file, argc <= 3);
  if (rank == 0) MPI_File_write_at(file, 0, block, length, MPI_CHAR, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) memset(block, 1, length), usleep(200000);
  const double start = MPI_Wtime();
  if (rank == 0) {
    MPI_File_write_at(file, 0, block, length, MPI_CHAR, MPI_STATUS_IGNORE);
    printf("%.0f\n", (MPI_Wtime() - start) * 1000);
  }
  while (block[0] == 0 && MPI_Wtime() - start < 10) {
    MPI_File_read_at(file, 0, block, length, MPI_CHAR, MPI_STATUS_IGNORE);
  }
  MPI_File_close(&file);
  return MPI_Finalize();
}
