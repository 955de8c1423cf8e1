// Writes a sequential file through a view with holes, and counts the words that are there.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { count = 100, mark = 7 };

int main(int argc, char** argv) {
  int rank, size, words[count], written = 0, found = 0;
  MPI_File file;
  MPI_Datatype pattern;
  MPI_Status status;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
  const int sequential = getenv("CONTROL") ? 0 : MPI_MODE_SEQUENTIAL;
  for (int index = 0; index < count; ++index) words[index] = mark;
  MPI_Type_create_resized(MPI_INT, 0, 2 * sizeof(int), &pattern), MPI_Type_commit(&pattern);
  int error = MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_WRONLY | MPI_MODE_CREATE | sequential,
                            MPI_INFO_NULL, &file);
  error |= MPI_File_set_view(file, sequential ? MPI_DISPLACEMENT_CURRENT : 0, MPI_INT, pattern,
                             "native", MPI_INFO_NULL);
  error |= strcmp(argv[2], "ordered") == 0
               ? MPI_File_write_ordered(file, words, count, MPI_INT, &status)
               : MPI_File_write_shared(file, words, count, MPI_INT, &status);
  MPI_Get_count(&status, MPI_INT, &written);
  error |= MPI_File_close(&file);
  MPI_Allreduce(MPI_IN_PLACE, &error, 1, MPI_INT, MPI_BOR, MPI_COMM_WORLD);
  if (rank == 0) {
    FILE* result = fopen(argv[1], "r");
    for (int word; fread(&word, sizeof word, 1, result) == 1;) found += word == mark;
    printf("%s: error %d, count %d, %d of %d words are there\n",
           error != 0              ? "refused"
           : found == count * size ? "right"
                                   : "lost",
           error, written, found, count * size);
  }
  MPI_Finalize();
}
