// Ranks 0 and 1 have a communicator of their own. Rank 2 is killed, unless there is an argument.
// Rank 0 ends its work a second before rank 1, which then tidies up as programs do.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static int failures;

static void judge(const char* call, int is_right) {
  if (!is_right) printf("%s is wrong\n", call);
  failures += !is_right;
}

static int is_cancelled(MPI_Request* request) {
  MPI_Status status;
  int cancelled = 0;
  MPI_Cancel(request);
  if (MPI_Wait(request, &status) == MPI_SUCCESS) MPI_Test_cancelled(&status, &cancelled);
  return cancelled;
}

static void tidy_up(MPI_Comm pair, int has_loss) {
  static char block[1 << 20];
  int words[3] = {0}, found = 1;
  MPI_Request early, late, synchronous, long_send, matched;
  MPI_Message message;
  MPI_Irecv(&words[0], 1, MPI_INT, 0, 1, pair, &early);
  MPI_Irecv(&words[1], 1, MPI_INT, 0, 5, pair, &matched);
  MPI_Issend(&words[2], 1, MPI_INT, 0, 1, pair, &synchronous);
  MPI_Isend(block, sizeof(block), MPI_CHAR, 0, 1, pair, &long_send);
  judge("the barrier", MPI_Barrier(pair) == MPI_SUCCESS);
  sleep(1);
  judge("MPI_Iprobe", MPI_Iprobe(0, 2, pair, &found, MPI_STATUS_IGNORE) == MPI_SUCCESS && !found);
  judge("MPI_Improbe",
        MPI_Improbe(0, 2, pair, &found, &message, MPI_STATUS_IGNORE) == MPI_SUCCESS && !found);
  judge("the cancel of a receive", is_cancelled(&early));
  judge("the cancel of a matched receive", !is_cancelled(&matched) && words[1] == 7);
  judge("the cancel of a synchronous send", is_cancelled(&synchronous));
  judge("the cancel of a long send", is_cancelled(&long_send));
  MPI_Irecv(&words[0], 1, MPI_INT, 0, 1, pair, &late);
  judge("the cancel of a late receive", is_cancelled(&late));
  if (has_loss) judge("MPI_Probe", MPI_Probe(0, 2, pair, MPI_STATUS_IGNORE) != MPI_SUCCESS);
  printf("%d calls were wrong on a communicator that has lost nobody\n", failures);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank, word = 7;
  MPI_Comm pair;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_split(MPI_COMM_WORLD, rank == 2, rank, &pair);
  if (rank != 2) MPI_Send(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD);
  for (int from = 0; rank == 2 && from < 2; ++from)
    MPI_Recv(NULL, 0, MPI_INT, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (argc == 1) {
    if (rank == 2) raise(SIGKILL);
    if (MPI_Recv(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE) == MPI_SUCCESS)
      return 1;
  }
  if (rank == 0) MPI_Send(&word, 1, MPI_INT, 1, 5, pair);
  rank == 1 ? tidy_up(pair, argc == 1) : (void)MPI_Barrier(pair);
  MPI_Finalize();
}
