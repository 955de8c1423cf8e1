// usage: case FOLDER COUNT
// Opens that many files at once, and prints how many it got.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  static MPI_File files[1000];
  char path[4096];
  int count = 0;
  MPI_Init(&argc, &argv);
  for (; count < atoi(argv[2]); ++count) {
    sprintf(path, "%s/variable-%d", argv[1], count);
    if (MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL,
                      &files[count]) != MPI_SUCCESS)
      break;
  }
  printf("%d\n", count);
  while (count > 0) MPI_File_close(&files[--count]);
  return MPI_Finalize();
}
