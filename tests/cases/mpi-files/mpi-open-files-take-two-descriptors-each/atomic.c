// usage: atomic FOLDER COUNT
// Opens that many files at once, appends to each in atomic mode, and prints how many it could.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  static MPI_File files[1000];
  char path[4096];
  int count = 0;
  MPI_Init(&argc, &argv);
  for (; count < atoi(argv[2]); ++count) {
    MPI_File* file = &files[count];
    sprintf(path, "%s/log-%d", argv[1], count);
    if (MPI_File_open(MPI_COMM_SELF, path, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, file) ||
        MPI_File_set_atomicity(*file, 1) ||
        MPI_File_write_shared(*file, &count, 1, MPI_INT, MPI_STATUS_IGNORE))
      break;
  }
  printf("%d\n", count);
  while (count > 0) MPI_File_close(&files[--count]);
  return MPI_Finalize();
}
