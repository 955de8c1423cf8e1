// Rank 0 starts many sends to rank 2, keeps the first, and cancels the rest in order. Half a second
// later rank 1, on its machine, sends the time to rank 3, which says how late that came.
#include <mpi.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

enum { sends = SENDS };
static MPI_Request all[sends];

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

int main(int argc, char** argv) {
  const MPI_Comm world = MPI_COMM_WORLD;
  const int control = argc > 1;  // The first is cancelled too, so each is the first in line.
  int rank;
  double sent_at = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(world, &rank);
  for (int index = 0; rank == 0 && index < sends; ++index)
    MPI_Issend(NULL, 0, MPI_INT, 2, 0, world, &all[index]);
  MPI_Barrier(world);
  if (rank == 0) {
    for (int index = !control; index < sends; ++index) MPI_Cancel(&all[index]);
    MPI_Waitall(sends - 1, all + 1, MPI_STATUSES_IGNORE);
    MPI_Send(NULL, 0, MPI_INT, 2, 1, world);
    MPI_Wait(all, MPI_STATUS_IGNORE);
  } else if (rank == 1) {
    usleep(500000);
    sent_at = now();
    MPI_Send(&sent_at, 1, MPI_DOUBLE, 3, 0, world);
  } else if (rank == 2) {
    MPI_Recv(NULL, 0, MPI_INT, 0, 1, world, MPI_STATUS_IGNORE);
    if (!control) MPI_Recv(NULL, 0, MPI_INT, 0, 0, world, MPI_STATUS_IGNORE);
  } else {
    MPI_Recv(&sent_at, 1, MPI_DOUBLE, 1, 0, world, MPI_STATUS_IGNORE);
    printf("took %.0f ms\n", (now() - sent_at) * 1e3), fflush(stdout);
  }
  MPI_Finalize();
}
