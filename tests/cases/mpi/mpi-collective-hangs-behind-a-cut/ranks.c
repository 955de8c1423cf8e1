// Reductions until one fails. Each rank then stays for a while, so that its leaving frees nobody.
#include <mpi.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static void tell(const char* what) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  printf("%s at %ld\n", what, now.tv_sec * 1000 + now.tv_nsec / 1000000);
  fflush(stdout);
}

int main(int count, char** words) {
  MPI_Init(&count, &words);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int size = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int round = 0, one = 1, sum = 0;; ++round, usleep(1000)) {
    if (MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD) != MPI_SUCCESS) break;
    if (sum != size) tell("wrong");
    if (round == 10) tell("ready");
  }
  tell("failed");
  sleep(3);
  MPI_Finalize();
  tell("finalized");
  return 0;
}
