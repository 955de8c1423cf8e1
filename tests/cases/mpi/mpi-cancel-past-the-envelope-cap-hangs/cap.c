// Rank 0 sends more messages than the receiver keeps envelopes for, and cancels one behind them. It
// does that to itself, and then to rank 1. All the others must arrive, and the cancelled one not.
#include <mpi.h>
#include <stdio.h>

#define EXPECT(claim) \
  ((claim) ? 0 : (puts("wrong: " #claim), fflush(stdout), MPI_Abort(MPI_COMM_WORLD, 1)))

enum { flood = 300 };

static void send_and_cancel(int to) {
  int cancelled, value;
  MPI_Request send;
  MPI_Status status;
  for (value = 0; value < flood; ++value) MPI_Bsend(&value, 1, MPI_INT, to, 0, MPI_COMM_WORLD);
  for (int tag = 0; tag < 2; ++tag) {
    const int never = -1;
    MPI_Issend(&never, 1, MPI_INT, to, tag, MPI_COMM_WORLD, &send);
    MPI_Cancel(&send), MPI_Wait(&send, &status), MPI_Test_cancelled(&status, &cancelled);
    EXPECT(cancelled);
  }
  MPI_Bsend(&value, 1, MPI_INT, to, 0, MPI_COMM_WORLD);
}

static void receive_the_rest(void) {
  for (int expected = 0, value; expected <= flood; ++expected) {
    MPI_Recv(&value, 1, MPI_INT, 0, MPI_ANY_TAG, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    EXPECT(value == expected);
  }
}

int main(int argc, char** argv) {
  static char room[1 << 20];
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Buffer_attach(room, sizeof room);
  for (int to = 0; to < 2; ++to) {
    if (rank == 0) send_and_cancel(to);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == to) receive_the_rest(), printf("rank %d has the rest\n", rank), fflush(stdout);
  }
  MPI_Finalize();
}
