// usage: cart MICROSECONDS [control]
// The ranks make a ring with MPI_Cart_create and free it, again and again. Rank 0 is killed after
// that time. Each survivor should get an error.
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void* die(void* delay) {
  usleep(atoi(delay));
  kill(getpid(), SIGKILL);
  return NULL;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank, size, periodic = 1;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Barrier(MPI_COMM_WORLD);
  pthread_t killer;
  if (rank == 0) pthread_create(&killer, NULL, die, argv[1]);
  for (MPI_Comm ring;; MPI_Comm_free(&ring)) {
    const int error = argc > 2 ? MPI_Comm_dup(MPI_COMM_WORLD, &ring)
                               : MPI_Cart_create(MPI_COMM_WORLD, 1, &size, &periodic, 0, &ring);
    if (error != MPI_SUCCESS) break;
  }
  printf("rank %d got an error\n", rank), fflush(stdout);
  MPI_Finalize();
}
