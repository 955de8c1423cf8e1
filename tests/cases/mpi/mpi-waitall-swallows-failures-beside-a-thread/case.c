// usage: case waitall|waitsome thread|alone RECEIVES
// Rank 0 waits for receives from rank 1, which dies without having sent anything. It waits again
// for those that were not reported. Another thread of rank 0 waits for a message of its own.
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { most = 100000 };
static MPI_Request requests[most];
static MPI_Status statuses[most];
static int values[most], indices[most];

static void* await_the_end(void* unused) {
  MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE);
  return NULL;
}

// These two return how many failures they were told of.
static int wait_for_all(int count) {
  int failures = 0;
  while (MPI_Waitall(count, requests, statuses) != MPI_SUCCESS) {
    for (int index = 0; index < count; ++index)
      failures += statuses[index].MPI_ERROR == MPI_ERR_OTHER;
  }
  return failures;
}

static int wait_for_some(int count) {
  for (int failures = 0, ended;;) {
    const int error = MPI_Waitsome(count, requests, &ended, indices, statuses);
    if (ended == MPI_UNDEFINED) return failures;
    if (error != MPI_SUCCESS) failures += ended;
  }
}

int main(int argc, char** argv) {
  int rank, level;
  pthread_t thread;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int has_thread = strcmp(argv[2], "thread") == 0, count = atoi(argv[3]);
  for (int index = 0; rank == 0 && index < count; ++index)
    MPI_Irecv(&values[index], 1, MPI_INT, 1, 0, MPI_COMM_WORLD, &requests[index]);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    sleep(1);
    raise(SIGKILL);
  }
  if (has_thread) pthread_create(&thread, NULL, await_the_end, NULL);
  printf("reported %d\n",
         strcmp(argv[1], "waitall") == 0 ? wait_for_all(count) : wait_for_some(count));
  fflush(stdout);
  if (has_thread) {
    MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_SELF);
    pthread_join(thread, NULL);
  }
  MPI_Finalize();
}
