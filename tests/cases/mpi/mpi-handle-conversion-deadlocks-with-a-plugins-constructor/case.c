#include <dlfcn.h>
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>

static atomic_int stop;
static int converts;

static void* work(void* unused) {
  while (!stop) {
    if (converts) MPI_Comm_c2f(MPI_COMM_WORLD);
    usleep(200);
  }
  return unused;
}

int main(int argc, char** argv) {
  int provided;
  pthread_t thread;
  converts = argc == 2;
  MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &provided);
  pthread_create(&thread, NULL, work, NULL);
  usleep(100000);
  puts("loading");
  fflush(stdout);
  if (dlopen(argv[1], RTLD_NOW) == NULL) MPI_Abort(MPI_COMM_WORLD, 2);
  stop = 1;
  pthread_join(thread, NULL);
  MPI_Finalize();
}
