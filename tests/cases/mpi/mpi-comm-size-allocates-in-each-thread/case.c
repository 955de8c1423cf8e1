// Counts the allocations in a new thread's first MPI_Comm_size, or in MPI_Comm_rank as a control.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

void* __libc_malloc(size_t length);

static _Thread_local volatile int allocations;

void* malloc(size_t length) {
  ++allocations;
  return __libc_malloc(length);
}

static void* ask(void* unused) {
  int answer;
  (getenv("CONTROL") ? MPI_Comm_rank : MPI_Comm_size)(MPI_COMM_WORLD, &answer);
  printf("%d\n", allocations);
  return unused;
}

int main(int argc, char** argv) {
  int provided;
  pthread_t thread;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  pthread_create(&thread, NULL, ask, NULL);
  pthread_join(thread, NULL);
  return MPI_Finalize();
}
