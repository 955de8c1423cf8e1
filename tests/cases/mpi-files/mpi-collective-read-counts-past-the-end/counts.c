// usage: counts FILE
// The ranks' views interleave word by word, and each has 3 words of the file. They ask for 5.
#include <mpi.h>
#include <stdio.h>

static int count_of(const MPI_Status* status) {
  int count;
  MPI_Get_count(status, MPI_INT, &count);
  return count;
}

int main(int argc, char** argv) {
  int rank, size, words[5];
  MPI_File file;
  MPI_Datatype pattern;
  MPI_Status all, at_all, ordered;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_size(file, 3 * size * sizeof(int));
  // In order, only the last rank reaches the end.
  MPI_File_read_ordered(file, words, rank == size - 1 ? 5 : 3, MPI_INT, &ordered);
  MPI_Type_create_resized(MPI_INT, 0, size * sizeof(int), &pattern), MPI_Type_commit(&pattern);
  MPI_File_set_view(file, rank * sizeof(int), MPI_INT, pattern, "native", MPI_INFO_NULL);
  MPI_File_read_all(file, words, 5, MPI_INT, &all);
  MPI_File_read_at_all(file, 0, words, 5, MPI_INT, &at_all);
  printf("read_all %d, read_at_all %d, read_ordered %d\n", count_of(&all), count_of(&at_all),
         count_of(&ordered));
  MPI_File_close(&file);
  return MPI_Finalize();
}
