// usage: large FILE MEGABYTES
// In atomic mode, rank 1 keeps writing one value to the first and the last word of a sparse file,
// in one call. Rank 0 reads the whole file in one call, three times.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  const int words = atoi(argv[2]) << 18;
  int rank, torn = 0, over = 0;
  MPI_File file;
  MPI_Datatype ends;
  MPI_Request end;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_Type_vector(2, 1, words - 1, MPI_INT, &ends), MPI_Type_commit(&ends);
  MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_size(file, (MPI_Offset)words * sizeof(int));
  MPI_File_set_view(file, 0, MPI_INT, rank == 0 ? MPI_INT : ends, "native", MPI_INFO_NULL);
  MPI_File_set_atomicity(file, 1);
  if (rank == 0) {
    int* all = malloc(words * sizeof(int));
    for (int round = 0; round < 3; ++round) {
      MPI_File_read_at(file, 0, all, words, MPI_INT, MPI_STATUS_IGNORE);
      torn += all[0] != all[words - 1];
    }
    printf("torn %d\n", torn);
  }
  MPI_Ibarrier(MPI_COMM_WORLD, &end);
  for (int round = 1; !over; ++round) {
    if (rank == 1) MPI_File_write_at(file, 0, (int[]){round, round}, 2, MPI_INT, MPI_STATUS_IGNORE);
    MPI_Test(&end, &over, MPI_STATUS_IGNORE);
  }
  MPI_File_close(&file);
  return MPI_Finalize();
}
