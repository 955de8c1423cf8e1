// Three threads of each rank make intercommunicators, each from a local communicator and with a tag
// of its own. On each new one, every rank trades a message with its counterpart.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

enum { threads = 3, rounds = 4000 };

static struct Work {
  pthread_t thread;
  MPI_Comm half, bridge;
  int tag;
} works[threads];
static int rank;

static void* make_many(void* argument) {
  const struct Work* work = argument;
  for (int round = 0; round < rounds; ++round) {
    MPI_Comm both;
    MPI_Request request;
    int got, arrived = 0;
    MPI_Intercomm_create(work->half, 0, work->bridge, !(rank % 2), work->tag, &both);
    MPI_Send(&round, 1, MPI_INT, rank / 2, 0, both);
    MPI_Irecv(&got, 1, MPI_INT, rank / 2, 0, both, &request);
    for (const double end = MPI_Wtime() + 5; !arrived && MPI_Wtime() < end;)
      MPI_Test(&request, &arrived, MPI_STATUS_IGNORE);
    if (!arrived || got != round) {
      int strayed;
      MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, work->half, &strayed, MPI_STATUS_IGNORE);
      printf("lost: rank %d never got its message of round %d%s\n", rank, round,
             strayed ? ", which is on the local communicator" : "");
      fflush(stdout);
      MPI_Abort(MPI_COMM_WORLD, 1);
    }
    MPI_Comm_free(&both);
  }
  return NULL;
}

int main(void) {
  MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &(int){0});
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int tag = 0; tag < threads; ++tag) {
    works[tag] = (struct Work){.bridge = MPI_COMM_WORLD, .tag = tag};
    MPI_Comm_split(MPI_COMM_WORLD, rank % 2, rank, &works[tag].half);
    if (getenv("CONTROL")) MPI_Comm_dup(MPI_COMM_WORLD, &works[tag].bridge);
  }
  for (int tag = 0; tag < threads; ++tag)
    pthread_create(&works[tag].thread, NULL, make_many, &works[tag]);
  for (int tag = 0; tag < threads; ++tag) pthread_join(works[tag].thread, NULL);
  MPI_Finalize();
}
