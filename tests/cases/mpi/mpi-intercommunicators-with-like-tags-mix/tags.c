// Two threads of each rank make intercommunicators at once, through the same leaders 0 and 1, with
// tags that differ only in one bit. Rank 2 is in rank 0's group for the first, and rank 3 for the
// second. The leaders' threads start in opposite orders.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int rank, bit;
static MPI_Comm halves[2];

static int side_of(int member, long which) {
  return member != 0 && member != 2 + which;
}

static void* join(void* argument) {
  const long which = (long)argument;
  const int side = side_of(rank, which), places[] = {0, 1};
  int others[2];
  MPI_Comm both;
  MPI_Group remote, world;
  if (rank == which) usleep(300000);
  MPI_Intercomm_create(halves[which], 0, MPI_COMM_WORLD, !side, 7 + (which << bit), &both);
  MPI_Comm_remote_group(both, &remote), MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_translate_ranks(remote, 2, places, world, others);
  const int right = side_of(others[0], which) != side && side_of(others[1], which) != side;
  puts(right ? "right" : "wrong"), fflush(stdout);
  MPI_Barrier(both);
  return NULL;
}

int main(int argc, char** argv) {
  int level;
  pthread_t threads[2];
  bit = atoi(argv[1]);
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (long which = 0; which < 2; ++which)
    MPI_Comm_split(MPI_COMM_WORLD, side_of(rank, which), rank, &halves[which]);
  for (long which = 0; which < 2; ++which)
    pthread_create(&threads[which], NULL, join, (void*)which);
  for (int which = 0; which < 2; ++which) pthread_join(threads[which], NULL);
  MPI_Finalize();
}
