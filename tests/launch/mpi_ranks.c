// An MPI program for the launcher's tests. Each rank prints how MPI sees the job.
// With an argument, the last rank ends early: by "abort" or "vanish" (a clean exit) before the
// others are done with it, or by "die" just before MPI_Finalize.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  const char* mode = argument_count > 1 ? arguments[1] : "";
  MPI_Init(&argument_count, &arguments);
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);

  MPI_Comm host;
  int neighbours = 0;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &host);
  MPI_Comm_size(host, &neighbours);
  char name[MPI_MAX_PROCESSOR_NAME];
  int length = 0;
  MPI_Get_processor_name(name, &length);

  if (rank == size - 1 && strcmp(mode, "abort") == 0) MPI_Abort(MPI_COMM_WORLD, 7);
  if (rank == size - 1 && strcmp(mode, "vanish") == 0) _exit(0);

  int sum = 0;
  MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  printf("rank %d of %d, %d on its host, sum %d, at %s\n", rank, size, neighbours, sum, name);
  if (rank == size - 1 && strcmp(mode, "die") == 0) _exit(9);
  if (strcmp(mode, "die") == 0) MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Finalize();
  printf("rank %d has finalized\n", rank);
  return 0;
}
