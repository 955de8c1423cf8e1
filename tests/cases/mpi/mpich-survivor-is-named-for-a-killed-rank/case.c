// Rank 1 is killed while its launcher is held up for half a second. Rank 0 aborts meanwhile, as
// MPICH does once it has noticed.
#include <mpi.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>

#ifndef DEATH
#define DEATH SIGKILL
#endif

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  pid_t launcher = getppid();
  MPI_Bcast(&launcher, sizeof(launcher), MPI_BYTE, 1, MPI_COMM_WORLD);
  if (rank == 1) {
    if (!getenv("CONTROL")) kill(launcher, SIGSTOP);
    raise(DEATH);
  }
  usleep(300000);
  if (fork() == 0) {
    setsid();
    signal(SIGTERM, SIG_IGN);
    usleep(200000);
    _exit(kill(launcher, SIGCONT));
  }
  usleep(50000);
  MPI_Abort(MPI_COMM_WORLD, 7);
}
