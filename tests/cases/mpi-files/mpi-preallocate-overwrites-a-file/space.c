// usage: space FILE
// Fills a file that is longer than Open MPI's buffer of 32 MB, and has more space set aside for it,
// then less, then none. The data must stay.
#include <mpi.h>
#include <stdio.h>

enum { WORDS = 9 << 20 };
static int words[WORDS];

int main(int argc, char** argv) {
  int rank, changed = 0;
  MPI_File file;
  MPI_Offset size;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE,
                MPI_INFO_NULL, &file);
  for (int i = 0; i < WORDS; ++i) words[i] = i;
  if (rank == 0) MPI_File_write_at(file, 0, words, WORDS, MPI_INT, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_File_preallocate(file, sizeof(words) + 4096);
  MPI_File_preallocate(file, 4096), MPI_File_preallocate(file, 0);
  MPI_File_get_size(file, &size);
  MPI_File_read_at(file, 0, words, WORDS, MPI_INT, MPI_STATUS_IGNORE);
  for (int i = 0; i < WORDS; ++i) changed += words[i] != i;
  printf("%d words changed, %lld bytes more\n", changed, size - sizeof(words));
  MPI_File_close(&file);
  return MPI_Finalize();
}
