// usage: shared FILE stop|kill MICROSECONDS [control]
// Two ranks append records to one file, through its shared pointer. After that time rank 1 is
// killed, or stopped for 9 s. Rank 0 goes on for 0.3 s, and says how long its slowest call took.
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int rank, delay, stops;
static volatile int over;

static void* watch(void* unused) {
  usleep(delay);
  if (rank == 1) {
    char command[80];
    sprintf(command, "kill -STOP %d; sleep 9; kill -KILL %d", getpid(), getpid());
    if (stops) system(command);
    kill(getpid(), SIGKILL);
  }
  usleep(300000);
  over = 1;
  sleep(7);
  printf("the survivor is still in its write after 7 s\n"), fflush(stdout);
  _exit(3);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  stops = strcmp(argv[2], "stop") == 0;
  delay = atoi(argv[3]);
  MPI_File file;
  if (MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL,
                    &file))
    return 1;
  MPI_Barrier(MPI_COMM_WORLD);
  pthread_t watcher;
  pthread_create(&watcher, NULL, watch, NULL);
  for (MPI_Offset count = 0; !over; ++count) {
    if (argc > 4) {
      MPI_File_write_at(file, 4 * (2 * count + rank), &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
    } else {
      MPI_File_write_shared(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
    }
  }
  printf("the survivor went on\n"), fflush(stdout);
  _exit(0);
}
