// The ranks count in each other's windows, until rank 0 finds the file that is named.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { length = 40000 };

int main(int count, char** words) {
  static long ones[length];
  int rank = 0;
  int size = 0;
  long* sums = NULL;
  MPI_Win window;
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Win_allocate(sizeof(ones), sizeof(long), MPI_INFO_NULL, MPI_COMM_WORLD, &sums, &window);
  for (int index = 0; index < length; ++index) sums[index] = 0, ones[index] = 1;
  MPI_Win_fence(0, window);
  // The first sum stops growing evenly when rank 0 has found the file.
  for (long round = 1; sums[0] == sums[1]; ++round) {
    const int last = rank == 0 && access(words[1], F_OK) == 0;
    MPI_Win_fence(0, window);
    for (int target = 0; target < size; ++target) {
      MPI_Accumulate(ones, length, MPI_LONG, target, 0, length, MPI_LONG, MPI_SUM, window);
      if (last) MPI_Accumulate(ones, 1, MPI_LONG, target, 0, 1, MPI_LONG, MPI_SUM, window);
    }
    MPI_Win_fence(0, window);
    for (int index = 1; index < length; ++index) {
      if (sums[index] != round * size) MPI_Abort(MPI_COMM_WORLD, 9);
    }
    if (round == 1) puts("ready"), fflush(stdout);
  }
  MPI_Win_free(&window);
  MPI_Finalize();
  puts("done");
  return 0;
}
