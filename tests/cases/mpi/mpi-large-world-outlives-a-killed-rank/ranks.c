// Sums and a ring among all ranks, until one is killed. Then the others ask for what needs it, and
// close the ring without it. Each prints one line.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

enum { warm_steps = 36 };
static int rank, size;

static int shifts(int from, int to, int step) {
  const int mine = step * size + rank;
  int theirs = -1;
  return MPI_Sendrecv(&mine, 1, MPI_INT, to, 0, &theirs, 1, MPI_INT, from, 0, MPI_COMM_WORLD,
                      MPI_STATUS_IGNORE) == MPI_SUCCESS &&
         theirs == step * size + from;
}

static const char* play(int victim) {
  int left = (rank + size - 1) % size;
  int right = (rank + 1) % size;
  for (int step = 0; step < warm_steps; ++step)
    if (!shifts(left, right, step)) return "the whole ring failed";
  // The last sum that the victim finishes may still fail at others.
  for (int step = 0;; ++step) {
    if (step == warm_steps && rank == victim) raise(SIGKILL);
    int sum = rank + step;
    if (MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD) != MPI_SUCCESS) {
      if (step < warm_steps - 1) return "a sum failed before the kill";
      break;
    }
    if (step == warm_steps) return "a sum succeeded without the victim";
    if (sum != size * (size - 1) / 2 + size * step) return "a sum was wrong";
  }
  if (MPI_Recv(NULL, 0, MPI_INT, victim, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE) == MPI_SUCCESS)
    return "a receive from the victim succeeded";
  if (left == victim) left = (left + size - 1) % size;
  if (right == victim) right = (right + 1) % size;
  return shifts(left, right, warm_steps) ? "right" : "the survivors' ring failed";
}

int main(int count, char** words) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&count, &words);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  puts(play(atoi(words[1])));
  MPI_Finalize();
  return 0;
}
