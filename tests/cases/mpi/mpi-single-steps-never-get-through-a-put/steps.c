// Rank 0 makes a put into its neighbour's allocated window one instruction at a time, as under a
// debugger's software watchpoint. It gives up after 200,000.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <x86intrin.h>

enum { trap_flag = 1 << 8 };

static void count_step(int signal) {
  static long steps;
  if (++steps == 200000) _exit(write(STDOUT_FILENO, "stuck\n", 6) + signal);
}

int main(int argc, char** argv) {
  int rank;
  long *part, value = 7;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(sizeof(long), 1, MPI_INFO_NULL, MPI_COMM_WORLD, &part, &window);
  MPI_Win_fence(0, window);
  if (rank == 0) {
    signal(SIGTRAP, count_step);
    if (!getenv("CONTROL")) __writeeflags(__readeflags() | trap_flag);
    MPI_Put(&value, 1, MPI_LONG, 1, 0, 1, MPI_LONG, window);
    __writeeflags(__readeflags() & ~trap_flag);
  }
  MPI_Win_fence(0, window);
  if (rank == 1 && *part == value) puts("through");
  MPI_Win_free(&window);
  return MPI_Finalize();
}
