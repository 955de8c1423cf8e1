// Rank 0 waits for 30,000 halos of rank 1, which is slow, and for a get from rank 2, which has been
// killed. In the control the last request is a receive from rank 2 instead.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

enum { halos = 30000 };
static MPI_Request requests[halos + 1];
static int words[halos + 1];

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank, part = 0;
  MPI_Win window;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_create(&part, sizeof part, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  MPI_Win_lock_all(0, window);
  if (rank != 2) MPI_Send(NULL, 0, MPI_INT, 2, 1, MPI_COMM_WORLD);
  for (int from = 0; rank == 2 && from < 2; ++from)
    MPI_Recv(NULL, 0, MPI_INT, from, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 2) raise(SIGKILL);
  if (rank == 1) MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 0) {
    for (int at = 0; at < halos; ++at)
      MPI_Irecv(&words[at], 1, MPI_INT, 1, 0, MPI_COMM_WORLD, &requests[at]);
    while (MPI_Win_flush(2, window) == MPI_SUCCESS) usleep(1000);
    const double start = MPI_Wtime();
    if (argc > 1)
      MPI_Irecv(&words[halos], 1, MPI_INT, 2, 0, MPI_COMM_WORLD, &requests[halos]);
    else if (MPI_Rget(&words[halos], 1, MPI_INT, 2, 0, 1, MPI_INT, window, &requests[halos]) !=
             MPI_SUCCESS)
      return 1;
    if (MPI_Waitall(halos + 1, requests, MPI_STATUSES_IGNORE) == MPI_SUCCESS) return 1;
    const double took = MPI_Wtime() - start;
    printf("%s: MPI_Waitall gave its error after %.2f s\n", took > 5 ? "bad" : "good", took);
    for (int at = 0; at < halos; ++at) MPI_Cancel(&requests[at]);
    MPI_Waitall(halos, requests, MPI_STATUSES_IGNORE);
    MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
