// Twice, every rank gets 2 MB from rank 0 in rows of 8 KB, and then stores 1 MB there, or nothing
// as a control. Rank 0 prints how much its memory has grown.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>

enum { rows = 256, row = 8192, length = rows * row };

static long peak_megabytes(void) {
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss / 1024;
}

int main(int count, char** words) {
  MPI_Init(&count, &words);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  char* array = memset(malloc(3 * length), 1, 3 * length);
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_vector(rows, row, 2 * row, MPI_BYTE, &type);
  MPI_Type_commit(&type);
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_create(array, rank == 0 ? 3 * length : 0, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  const long before = peak_megabytes();
  MPI_Win_fence(0, window);
  for (int round = 0; round < 2 && rank != 0; ++round) {
    MPI_Get(array + round * length, length, MPI_BYTE, 0, 0, 1, type, window);
    if (getenv("CONTROL")) continue;
    MPI_Accumulate(array + 2 * length, length / 2, MPI_BYTE, 0, 2 * length, length / 2, MPI_BYTE,
                   MPI_REPLACE, window);
  }
  MPI_Win_fence(0, window);
  if (rank == 0) printf("%ld\n", peak_megabytes() - before);
  MPI_Win_free(&window);
  return MPI_Finalize();
}
