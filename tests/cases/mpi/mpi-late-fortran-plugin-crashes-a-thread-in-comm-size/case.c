#include <dlfcn.h>
#include <mpi.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>

enum { helpers = 400 };

static atomic_int stop;
static sem_t progress;
static int gate[2];

// It stands for the scheduler, which may take the core away at any instruction.
static void pause_thread(int signal) {
  char nothing;
  sem_post(&progress);
  if (read(gate[0], &nothing, 1) != 0) _exit(signal);
}

static void* ask_for_size(void* unused) {
  int size;
  sem_post(&progress);
  while (!stop) MPI_Comm_size(MPI_COMM_WORLD, &size);
  return unused;
}

int main(int argc, char** argv) {
  int provided;
  pthread_t threads[helpers];
  if (argc > 2) dlopen(argv[1], RTLD_NOW);
  MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &provided);
  if (pipe(gate) != 0) return 2;
  sem_init(&progress, 0, 0);
  signal(SIGUSR1, pause_thread);
  for (int each = 0; each < helpers; ++each) {
    pthread_create(&threads[each], NULL, ask_for_size, NULL);
    sem_wait(&progress);
    usleep(100);
    pthread_kill(threads[each], SIGUSR1);
    sem_wait(&progress);
  }
  void (*work)(void) = dlsym(dlopen(argv[1], RTLD_NOW), "work");
  work();
  stop = 1;
  close(gate[1]);
  for (int each = 0; each < helpers; ++each) pthread_join(threads[each], NULL);
  MPI_Finalize();
}
