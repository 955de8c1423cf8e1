// Both ranks make two objects in a row. Rank 1's first call has a bad argument. Rank 0 then writes
// to its first object, and rank 1 looks at its second. With "create", an allreduce follows instead.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int rank, slips;

static void judge(int error, int got, int expected) {
  if (error != MPI_SUCCESS || got == expected) return;
  printf("wrong: rank %d got %d in place of %d, with no error\n", rank, got, expected);
  fflush(stdout);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

static void create(void) {
  MPI_Group all;
  MPI_Comm made;
  int most[3];
  MPI_Comm_group(MPI_COMM_WORLD, &all);
  MPI_Comm_create(MPI_COMM_WORLD, slips ? MPI_GROUP_NULL : all, &made);
  const int error = MPI_Allreduce((int[]){1, 1, 1}, most, 3, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  judge(error, most[0], 1);
}

static void duplicate(int number) {
  MPI_Comm made;
  MPI_Request request;
  if (MPI_Comm_idup(MPI_COMM_WORLD, slips && number == 1 ? NULL : &made, &request) != MPI_SUCCESS ||
      MPI_Wait(&request, MPI_STATUS_IGNORE) != MPI_SUCCESS)
    return;
  int got = number;
  const int error = MPI_Bcast(&got, 1, MPI_INT, 0, made);
  judge(error, got, number);
}

static void window(int number) {
  int* part;
  MPI_Win made;
  const MPI_Aint size = slips && number == 1 ? -4 : 4;
  if (MPI_Win_allocate(size, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &part, &made) != MPI_SUCCESS) return;
  MPI_Win_set_errhandler(made, MPI_ERRORS_RETURN);
  MPI_Win_fence(0, made);
  if (rank == 0) MPI_Put(&number, 1, MPI_INT, 1, 0, 1, MPI_INT, made);
  const int error = MPI_Win_fence(0, made);
  if (rank == 1) judge(error, *part, number);
  MPI_Win_free(&made);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  slips = rank == 1 && !getenv("CONTROL");
  if (strcmp(argv[1], "create") == 0) create();
  for (int number = 1; number <= 2; ++number) {
    if (strcmp(argv[1], "duplicate") == 0) duplicate(number);
    if (strcmp(argv[1], "window") == 0) window(number);
  }
  puts("finished");
  MPI_Finalize();
}
