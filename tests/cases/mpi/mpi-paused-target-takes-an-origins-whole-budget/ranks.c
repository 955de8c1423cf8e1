// Rank 1 stops rank 2, and one of its threads accumulates 8 MB there, or nothing as a control.
// Another makes an atomic on rank 0. Rank 2 goes on after that, or after 8 s.
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { count = 1 << 20 };
static double part[count], terms[count];
static MPI_Win window;
static int silent;
static volatile sig_atomic_t has_woken;

static void wake(int unused) {
  has_woken = 1;
  kill(silent, SIGCONT);
}

static void* accumulate(void* unused) {
  if (!getenv("CONTROL"))
    MPI_Accumulate(terms, count, MPI_DOUBLE, 2, 0, count, MPI_DOUBLE, MPI_SUM, window);
  return NULL;
}

int main(int argc, char** argv) {
  int rank, level;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_create(part, sizeof(part), sizeof(*part), MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
  silent = getpid();
  MPI_Bcast(&silent, 1, MPI_INT, 2, MPI_COMM_WORLD);
  if (rank == 1) {
    double one = 1, old;
    pthread_t other;
    signal(SIGALRM, wake);
    kill(silent, SIGSTOP);
    pthread_create(&other, NULL, accumulate, NULL);
    sleep(1);
    alarm(8);
    for (int round = 0; round < 10; ++round) {
      MPI_Fetch_and_op(&one, &old, MPI_DOUBLE, 0, 0, MPI_SUM, window);
      MPI_Win_flush(0, window);
    }
    alarm(0);
    puts(has_woken ? "bad: the atomics waited for the silent rank"
                   : "good: the atomics went ahead");
    wake(0);
    pthread_join(other, NULL);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  MPI_Finalize();
}
