#include <dlfcn.h>
#include <mpi.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>

static atomic_int stop;
static MPI_Fint world;

static void* poll_for_orders(void* unused) {
  int found;
  while (!stop) MPI_Iprobe(MPI_ANY_SOURCE, 0, MPI_Comm_f2c(world), &found, MPI_STATUS_IGNORE);
  return unused;
}

int main(int argc, char** argv) {
  int provided;
  pthread_t thread;
  MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &provided);
  world = MPI_Comm_c2f(MPI_COMM_WORLD);
  pthread_create(&thread, NULL, poll_for_orders, NULL);
  usleep(20000);
  void (*work)(MPI_Fint) = dlsym(dlopen(argv[1], RTLD_NOW), "work");
  work(argc > 2 ? world : MPI_Comm_c2f(MPI_COMM_WORLD));
  stop = 1;
  pthread_join(thread, NULL);
  MPI_Finalize();
}
