// Counts the library's settings through the tool interface, which needs no MPI_Init.
// With an argument, it has a second thread meanwhile.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static void* rest(void* unused) {
  pause();
  return unused;
}

int main(int argc, char** argv) {
  int level, count;
  pthread_t thread;
  if (argc > 1 && pthread_create(&thread, NULL, rest, NULL)) return 3;
  if (MPI_T_init_thread(MPI_THREAD_FUNNELED, &level) || MPI_T_cvar_get_num(&count)) return 3;
  sleep(2);
  printf("%d settings\n", count);
  return MPI_T_finalize();
}
