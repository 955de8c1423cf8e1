// usage: case FILE SIZE
// Rank 1 passes SIZE to MPI_File_set_size, and the others 8. Then all compare their errors.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  int rank;
  MPI_File file;
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file))
    return 1;
  puts("ready");
  alarm(7);
  int error = MPI_File_set_size(file, rank == 1 ? atoi(argv[2]) : 8);
  printf("returned %d at rank %d\n", error, rank);
  MPI_Allreduce(MPI_IN_PLACE, &error, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  MPI_File_close(&file);
  return MPI_Finalize();
}
