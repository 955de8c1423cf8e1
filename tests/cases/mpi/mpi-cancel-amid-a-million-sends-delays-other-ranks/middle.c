// Rank 0 starts a million sends to rank 2, and cancels the middle one first. Meanwhile rank 1, on
// its machine, keeps sending the time to rank 3, which says how late that came at worst.
#include <mpi.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

enum { sends = 1000000, samples = 500 };
static MPI_Request all[sends];

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

int main(int argc, char** argv) {
  const MPI_Comm world = MPI_COMM_WORLD;
  const int first = argc > 1 ? 0 : sends / 2;
  int rank;
  double sent_at, worst = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(world, &rank);
  for (int index = 0; rank == 0 && index < sends; ++index)
    MPI_Issend(NULL, 0, MPI_INT, 2, 0, world, &all[index]);
  MPI_Barrier(world);
  if (rank == 0) MPI_Cancel(&all[first]), MPI_Wait(&all[first], MPI_STATUS_IGNORE);
  for (int sample = 0; rank == 1 && sample < samples; ++sample) {
    usleep(2000);
    sent_at = now();
    MPI_Send(&sent_at, 1, MPI_DOUBLE, 3, 0, world);
  }
  for (int sample = 0; rank == 3 && sample < samples; ++sample) {
    MPI_Recv(&sent_at, 1, MPI_DOUBLE, 1, 0, world, MPI_STATUS_IGNORE);
    if (now() - sent_at > worst) worst = now() - sent_at;
  }
  if (rank == 3) printf("took %.0f ms\n", worst * 1e3), fflush(stdout);
  MPI_Barrier(world);
  for (int index = 0; rank == 0 && index < sends; ++index)
    if (index != first) MPI_Cancel(&all[index]);
  if (rank == 0) MPI_Waitall(sends, all, MPI_STATUSES_IGNORE);
  MPI_Barrier(world);
  MPI_Finalize();
}
