// usage: graph MICROSECONDS [control]
// The ranks make a ring with MPI_Dist_graph_create and free it, again and again. Rank 0 is killed
// after that time. Each survivor says how its last call ended, or that it has taken 7 s.
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int rank, size, delay;

static void* watch(void* unused) {
  usleep(delay);
  if (rank == 0) kill(getpid(), SIGKILL);
  sleep(7);
  printf("rank %d (%d) still waits after 7 s\n", rank, getpid()), fflush(stdout);
  if (getenv("LINGER")) sleep(10);
  _exit(3);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  delay = atoi(argv[1]);
  // Many edges make it likelier that the death comes while they are on their way.
  enum { edges = 50000 };
  static int next[edges], previous[edges];
  const int degree = edges;
  for (int i = 0; i < edges; ++i)
    next[i] = (rank + 1) % size, previous[i] = (rank + size - 1) % size;
  MPI_Barrier(MPI_COMM_WORLD);
  pthread_t watcher;
  pthread_create(&watcher, NULL, watch, NULL);
  for (MPI_Comm ring;; MPI_Comm_free(&ring)) {
    const int error = argc > 2 ? MPI_Dist_graph_create_adjacent(
                                     MPI_COMM_WORLD, degree, previous, MPI_UNWEIGHTED, degree, next,
                                     MPI_UNWEIGHTED, MPI_INFO_NULL, 0, &ring)
                               : MPI_Dist_graph_create(MPI_COMM_WORLD, 1, &rank, &degree, next,
                                                       MPI_UNWEIGHTED, MPI_INFO_NULL, 0, &ring);
    if (error != MPI_SUCCESS) break;
  }
  printf("rank %d got an error\n", rank), fflush(stdout);
  MPI_Finalize();
}
