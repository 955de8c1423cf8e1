// Rank 0 starts a million sends to rank 1, and times the cancel of the one that the argument names.
// That needs rank 1's matcher, which does nothing else meanwhile.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { sends = 1000000 };
static MPI_Request all[sends];

int main(int count, char** words) {
  int rank = 0;
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int index = 0; rank == 0 && index < sends; ++index)
    MPI_Issend(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, &all[index]);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    const int first = atoi(words[1]);
    const double began = MPI_Wtime();
    MPI_Cancel(&all[first]);
    MPI_Wait(&all[first], MPI_STATUS_IGNORE);
    printf("%.0f\n", (MPI_Wtime() - began) * 1000);
    for (int index = 0; index < sends; ++index)
      if (index != first) MPI_Cancel(&all[index]);
    MPI_Waitall(sends, all, MPI_STATUSES_IGNORE);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
  return 0;
}
