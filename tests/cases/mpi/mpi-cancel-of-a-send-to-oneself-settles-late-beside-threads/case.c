// Each thread cancels sends to its own rank, with a tag of its own, and looks once at the outcome.
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>

enum { rounds = 3000 };
static atomic_int late;

static void* cancel_sends(void* tag) {
  for (int round = 0; round < rounds; ++round) {
    int word = 0, done, cancelled;
    MPI_Request send;
    MPI_Status status;
    MPI_Issend(&word, 1, MPI_INT, 0, (long)tag, MPI_COMM_WORLD, &send);
    MPI_Cancel(&send);
    MPI_Request_get_status(send, &done, &status);
    MPI_Wait(&send, &status);
    MPI_Test_cancelled(&status, &cancelled);
    late += cancelled && !done;
  }
  return NULL;
}

int main(int argc, char** argv) {
  int level, count = atoi(argv[1]);
  pthread_t threads[count];
  MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &level);
  for (long tag = 0; tag < count; ++tag)
    pthread_create(&threads[tag], NULL, cancel_sends, (void*)tag);
  for (int index = 0; index < count; ++index) pthread_join(threads[index], NULL);
  printf("late %d of %d\n", late, count * rounds);
  MPI_Finalize();
}
