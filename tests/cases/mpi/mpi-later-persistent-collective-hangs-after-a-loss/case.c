// usage: case EARLIER start|startall
// Makes, uses and frees EARLIER persistent allreduces, and then repeats one more until a call
// fails. Rank 2 dies between two rounds.
#include <mpi.h>
// This needs the header above.
#include <mpi-ext.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#if OMPI_MAJOR_VERSION >= 5
#define MPIX_Allreduce_init MPI_Allreduce_init
#endif

static void give_up(int signal) {
  puts("stuck");
  _exit(1);
}

int main(int argc, char** argv) {
  int rank, one = 1, sum, error = MPI_SUCCESS;
  MPI_Request request = MPI_REQUEST_NULL;
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int phase = 0; phase <= atoi(argv[1]); ++phase) {
    if (request != MPI_REQUEST_NULL) MPI_Request_free(&request);
    MPIX_Allreduce_init(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, MPI_INFO_NULL, &request);
    if (MPI_Start(&request) || MPI_Wait(&request, MPI_STATUS_IGNORE) || sum != 3) return 2;
  }
  puts("ready");
  sleep(1);
  if (rank == 2) raise(SIGKILL);
  sleep(2);
  signal(SIGALRM, give_up);
  alarm(15);
  error = strcmp(argv[2], "start") == 0 ? MPI_Start(&request) : MPI_Startall(1, &request);
  printf("the start gave %d\n", error);
  if (error == MPI_SUCCESS) error = MPI_Wait(&request, MPI_STATUS_IGNORE);
  puts(error == MPI_SUCCESS ? "succeeded" : "failed");
  MPI_Finalize();
}
