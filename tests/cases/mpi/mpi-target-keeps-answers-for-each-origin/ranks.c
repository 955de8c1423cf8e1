// usage: ranks WINDOWS
// In each window, every rank gets 1 MB from rank 0 in rows of 8 KB, and then stores 1 MB there, or
// nothing as a control. Rank 0 prints how much its memory has grown.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>

enum { rows = 128, row = 8192, length = rows * row };

static long peak_megabytes(void) {
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss / 1024;
}

int main(int count, char** words) {
  MPI_Init(&count, &words);
  const int window_count = atoi(words[1]);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  char* array = memset(malloc(3 * length), 1, 3 * length);
  char* results = malloc((size_t)window_count * length);
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_vector(rows, row, 2 * row, MPI_BYTE, &type);
  MPI_Type_commit(&type);
  MPI_Win windows[window_count];
  for (int each = 0; each < window_count; ++each) {
    MPI_Win_create(array, rank == 0 ? 3 * length : 0, 1, MPI_INFO_NULL, MPI_COMM_WORLD,
                   &windows[each]);
  }
  const long before = peak_megabytes();
  for (int each = 0; each < window_count; ++each) MPI_Win_fence(0, windows[each]);
  for (int each = 0; each < window_count && rank != 0; ++each) {
    MPI_Get(results + (size_t)each * length, length, MPI_BYTE, 0, 0, 1, type, windows[each]);
    if (getenv("CONTROL")) continue;
    MPI_Accumulate(array, length, MPI_BYTE, 0, 2 * length, length, MPI_BYTE, MPI_REPLACE,
                   windows[each]);
  }
  for (int each = 0; each < window_count; ++each) MPI_Win_fence(0, windows[each]);
  if (rank == 0) printf("%ld\n", peak_megabytes() - before);
  for (int each = 0; each < window_count; ++each) MPI_Win_free(&windows[each]);
  return MPI_Finalize();
}
