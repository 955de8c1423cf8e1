// usage: halo waitall|testall [control]
// Two ranks exchange a halo at each of ten steps, through persistent requests. Rank 1 is killed
// before step 5. Rank 0 counts the steps whose exchange succeeded, though its halo is stale.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  int rank, own, halo = -1, stale = 0, errors = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int persistent = argc == 2;
  MPI_Request requests[2];
  MPI_Status statuses[2];
  for (int step = 0, made = 0; step < 10; ++step) {
    if (rank == 1 && step == 5) raise(SIGKILL);
    usleep(100000);  // It computes.
    own = step;
    int error = MPI_SUCCESS;
    if (!persistent) {
      MPI_Irecv(&halo, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, &requests[0]);
      MPI_Isend(&own, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, &requests[1]);
    } else {
      if (!made) {
        MPI_Recv_init(&halo, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, &requests[0]);
        MPI_Send_init(&own, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, &requests[1]);
      }
      error = MPI_Startall(2, requests);
    }
    if (strcmp(argv[1], "waitall") == 0) {
      if (error == MPI_SUCCESS) error = MPI_Waitall(2, requests, statuses);
    } else {
      for (int done = 0; !done && error == MPI_SUCCESS;)
        error = MPI_Testall(2, requests, &done, MPI_STATUSES_IGNORE);
    }
    made = error == MPI_SUCCESS;  // Open MPI frees a request that it has reported.
    errors += error != MPI_SUCCESS;
    stale += error == MPI_SUCCESS && halo != step;
  }
  printf("%s: %d errors, %d successes with a stale halo\n", argv[1], errors, stale);
  printf("MPI_Finalize gave %d\n", MPI_Finalize());
}
