// Three machines with a rank each. Rank 1 times small atomics on rank 0's window, and never talks
// to rank 2.
//   usage: ranks into|idle FILE
//   into:   rank 2 keeps accumulating 4 MB into another part of rank 0's window.
//   idle:   nobody talks to rank 2.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { count = 1 << 20 };
static double part[count + 1], terms[count];
static MPI_Win window;
static const char* end;  // The ranks go on until this file is there.

static void accumulate(void) {
  const int to = 0, length = count / 2;
  while (access(end, F_OK) != 0) {
    MPI_Accumulate(terms, length, MPI_DOUBLE, to, 1, length, MPI_DOUBLE, MPI_SUM, window);
    MPI_Win_flush(to, window);
  }
}

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_create(part, sizeof part, sizeof *part, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_lock_all(0, window);
  MPI_Barrier(MPI_COMM_WORLD);
  end = argv[2];
  if (rank == 2) printf("started\n"), fflush(stdout);
  if (rank == 2 && strcmp(argv[1], "into") == 0) accumulate();
  if (rank == 1) {
    double one = 1, old, slowest = 0;
    int late = 0;
    for (; access(end, F_OK) != 0; usleep(1000)) {
      const double start = MPI_Wtime();
      MPI_Fetch_and_op(&one, &old, MPI_DOUBLE, 0, 0, MPI_SUM, window);
      MPI_Win_flush(0, window);
      const double took = MPI_Wtime() - start;
      if (took > slowest) slowest = took;
      late += took > 0.8;
    }
    printf("%d atomics between the two bystanders took over 0.8 s, and the slowest %.2f s\n", late,
           slowest);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  MPI_Finalize();
}
