// usage: full FILE [LIMIT]
// Rank 1 posts receives until it is refused one, or has LIMIT. Rank 0 then cancels some sends to
// it, and says so in FILE, after which rank 1 waits for a last message.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { sends = 8, never = 100, last };

int main(int argc, char** argv) {
  int rank, cancelled = 0;
  MPI_Request requests[sends];
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 1) {
    MPI_Request end, held;
    int count = 0;
    MPI_Irecv(NULL, 0, MPI_INT, 0, last, MPI_COMM_WORLD, &end);
    while (count < atoi(argv[2]) && !MPI_Irecv(NULL, 0, MPI_INT, 0, never, MPI_COMM_WORLD, &held))
      ++count;
    printf("holding %d\n", count), fflush(stdout);
    fclose(fopen(argv[1], "w"));
    while (access(argv[1], F_OK) == 0) usleep(1000);
    MPI_Wait(&end, MPI_STATUS_IGNORE);
  } else {
    while (access(argv[1], F_OK) != 0) usleep(1000);
    for (int tag = 0; tag < sends; ++tag) {
      MPI_Issend(NULL, 0, MPI_INT, 1, tag, MPI_COMM_WORLD, &requests[tag]);
      MPI_Cancel(&requests[tag]);
    }
    unlink(argv[1]);
    alarm(60);
    for (int tag = 0; tag < sends; ++tag) {
      MPI_Status status;
      int flag = 0;
      if (!MPI_Wait(&requests[tag], &status)) MPI_Test_cancelled(&status, &flag);
      cancelled += flag;
    }
    alarm(0);
    printf("cancelled %d\n", cancelled), fflush(stdout);
    MPI_Send(NULL, 0, MPI_INT, 1, last, MPI_COMM_WORLD);
  }
  MPI_Finalize();
  puts("finalized");
}
