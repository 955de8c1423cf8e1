// Two ranks swap 1 MB a hundred times. With an argument, they make a window first.
#include <mpi.h>
#include <stdio.h>

enum { count = 1 << 18 };
static int out[count], in[count];

int main(int argc, char** argv) {
  int rank, wrong = 0, *memory;
  MPI_Win window;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (argc > 1) MPI_Win_allocate_shared(64, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &memory, &window);
  for (int turn = 1; turn <= 100; ++turn) {
    out[count - 1] = turn;
    MPI_Sendrecv(out, count, MPI_INT, 1 - rank, 0, in, count, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
    wrong += in[count - 1] != turn;
  }
  if (argc > 1) MPI_Win_free(&window);
  puts(wrong ? "WRONG" : "right");
  return MPI_Finalize();
}
