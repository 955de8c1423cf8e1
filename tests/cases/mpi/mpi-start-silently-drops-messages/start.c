// usage: start COUNT FILE
// Rank 0 sends rank 1 the numbers below COUNT with MPI_Start, and frees each request at once.
// Rank 1 begins to receive once FILE says that they have been sent. When it has taken half of them,
// it removes FILE, and rank 0 sends the number COUNT.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { words = 16, batch = 10000 };
static int messages[batch][words];
static MPI_Request requests[batch];

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);  // Any error ends the job.
  const int count = atoi(argv[1]);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    int(*sent)[words] = calloc(count + 1, sizeof *sent);
    for (int number = 0; number < count; ++number) {
      sent[number][0] = number;
      MPI_Send_init(sent[number], words, MPI_INT, 1, 0, MPI_COMM_WORLD, requests);
      MPI_Start(requests);
      MPI_Request_free(requests);
    }
    printf("sent %d without an error\n", count), fflush(stdout);
    fclose(fopen(argv[2], "w"));
    while (access(argv[2], F_OK) == 0) MPI_Iprobe(1, 0, MPI_COMM_WORLD, &rank, MPI_STATUS_IGNORE);
    sent[count][0] = count;
    MPI_Send(sent[count], words, MPI_INT, 1, 0, MPI_COMM_WORLD);
  } else {
    while (access(argv[2], F_OK) != 0) usleep(1000);
    for (int i = 0; i < batch; ++i)
      MPI_Irecv(messages[i], words, MPI_INT, 0, 0, MPI_COMM_WORLD, &requests[i]);
    for (int next = 0, i = 0;; i = ++next % batch) {
      MPI_Wait(&requests[i], MPI_STATUS_IGNORE);
      if (messages[i][0] == count) {
        printf("missing: %d\n", count - next);
        break;
      }
      if (next == count / 2) unlink(argv[2]);
      MPI_Irecv(messages[i], words, MPI_INT, 0, 0, MPI_COMM_WORLD, &requests[i]);
    }
    for (int i = 0; i < batch; ++i)
      if (requests[i] != MPI_REQUEST_NULL) MPI_Cancel(&requests[i]);
    MPI_Waitall(batch, requests, MPI_STATUSES_IGNORE);
  }
  MPI_Finalize();
}
