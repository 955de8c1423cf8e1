// usage: beside FILE
// Once the file is there, each rank puts a value to the next, and then makes another window. A rank
// gives up at its first error, and stays alive and in MPI's calls for 9 s from the cut.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile int over;

static void end(int signal) {
  if (!over) write(1, "waiting\n", 8);
  sleep(1);
  _exit(0);
}

int main(int argc, char** argv) {
  int rank, size, found;
  long *values, one = 1;
  MPI_Win first, second;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &values, &first);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_set_errhandler(first, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  printf("ready\n"), fflush(stdout);
  while (access(argv[1], F_OK) != 0) usleep(1000);
  signal(SIGALRM, end), alarm(9);
  const int next = (rank + 1) % size;
  const int failed = MPI_Win_lock(MPI_LOCK_SHARED, next, 0, first) ||
                     MPI_Put(&one, 1, MPI_LONG, next, 0, 1, MPI_LONG, first) ||
                     MPI_Win_unlock(next, first) ||
                     MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &values, &second);
  over = 1;
  printf("%s at rank %d\n", failed ? "failed" : "made", rank), fflush(stdout);
  for (;; usleep(1000)) MPI_Iprobe(rank, 0, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
}
