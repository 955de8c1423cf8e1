// Rank 0 waits for any or some of many receives, which rank 1 fails with messages that are too
// long. Another thread makes the progress. It is held up whenever it locks a mutex in the waiter's
// stack, as by the scheduler, and then looks whether that wait has returned.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { count = 16, rounds = 40, depth = 1 << 16 };

static uintptr_t stack_top;
static atomic_int waits;
static _Thread_local int is_helper;

int pthread_mutex_lock(pthread_mutex_t* mutex) {
  static int (*_Atomic own)(pthread_mutex_t*);
  if (own == NULL) own = dlsym(RTLD_NEXT, "pthread_mutex_lock");
  if (is_helper && stack_top - (uintptr_t)mutex < depth) {
    const int before = waits;
    usleep(3000);
    if (waits != before) _exit(write(STDOUT_FILENO, "late\n", 5));
  }
  return own(mutex);
}

static void* await_the_end(void* unused) {
  is_helper = 1;
  MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE);
  return unused;
}

static void receive_all(int any) {
  int values[count], indices[count];
  MPI_Request requests[count];
  for (int tag = 0; tag < count; ++tag)
    MPI_Irecv(&values[tag], 1, MPI_INT, 1, tag, MPI_COMM_WORLD, &requests[tag]);
  MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
  for (int left = count, ended = 1; left > 0; left -= ended, ++waits) {
    const int error = any ? MPI_Waitany(count, requests, indices, MPI_STATUS_IGNORE)
                          : MPI_Waitsome(count, requests, &ended, indices, MPI_STATUSES_IGNORE);
    if ((error == MPI_SUCCESS) != (getenv("CONTROL") != NULL)) abort();
    if (ended < 1 || requests[indices[0]] != MPI_REQUEST_NULL) abort();
  }
}

static void send_all(void) {
  const int values[2] = {0};
  MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  usleep(5000);
  for (int tag = 0; tag < count; ++tag)
    MPI_Send(values, getenv("CONTROL") ? 1 : 2, MPI_INT, 0, tag, MPI_COMM_WORLD);
}

int main(int argc, char** argv) {
  int level, rank;
  pthread_t thread;
  stack_top = (uintptr_t)__builtin_frame_address(0);
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  pthread_create(&thread, NULL, await_the_end, NULL);
  for (int round = 0; round < rounds; ++round) rank == 0 ? receive_all(round % 2) : send_all();
  MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_SELF);
  pthread_join(thread, NULL);
  return MPI_Finalize();
}
