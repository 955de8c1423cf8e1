// Makes two shared windows of 40 MB, and then fills those that it got.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

int main(void) {
  enum { bytes = 40 << 20 };
  int rank, made = 0;
  char* memory[2];
  MPI_Win windows[2];
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  while (made < 2 && !MPI_Win_allocate_shared(rank ? 0 : bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD,
                                              &memory[made], &windows[made]))
    ++made;
  for (int i = 0; i < made && rank == 0; ++i) memset(memory[i], 1, bytes);
  for (int i = 0; i < made; ++i) MPI_Win_free(&windows[i]);
  if (rank == 0) printf("filled %d\n", made);
  return MPI_Finalize();
}
