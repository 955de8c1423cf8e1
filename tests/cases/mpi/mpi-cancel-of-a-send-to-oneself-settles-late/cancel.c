// Each rank cancels sends to itself, and receives. No other rank takes part.
#include <mpi.h>
#include <stdio.h>

#define EXPECT(claim) \
  ((claim) ? 0 : (puts("wrong: " #claim), fflush(stdout), MPI_Abort(MPI_COMM_WORLD, 1)))

static char data[1 << 16], room[1 << 16];

static int is_cancelled_now(MPI_Request request) {
  int over, cancelled = 0;
  MPI_Status status;
  MPI_Request_get_status(request, &over, &status);
  if (over) MPI_Test_cancelled(&status, &cancelled);
  return cancelled;
}

static int ends_cancelled(MPI_Request* request) {
  int cancelled;
  MPI_Status status;
  MPI_Wait(request, &status), MPI_Test_cancelled(&status, &cancelled);
  return cancelled;
}

static void cancel_in(MPI_Comm comm, int length) {
  MPI_Request first, second, receive;
  int self, found;
  MPI_Comm_rank(comm, &self);
  MPI_Issend(data, length, MPI_BYTE, self, 0, comm, &first);
  MPI_Cancel(&first);
  EXPECT(is_cancelled_now(first) && ends_cancelled(&first));

  // Whatever the call has decided for one that is second in line must stand.
  MPI_Issend(data, length, MPI_BYTE, self, 0, comm, &first);
  MPI_Issend(data, length, MPI_BYTE, self, 0, comm, &second);
  MPI_Cancel(&second);
  const int cancelled = is_cancelled_now(second);
  for (int left = 2 - cancelled; left > 0; --left)
    MPI_Recv(room, length, MPI_BYTE, self, 0, comm, MPI_STATUS_IGNORE);
  EXPECT(!ends_cancelled(&first) && ends_cancelled(&second) == cancelled);

  MPI_Irecv(room, length, MPI_BYTE, self, 0, comm, &receive);
  MPI_Issend(data, length, MPI_BYTE, self, 0, comm, &first);
  MPI_Cancel(&first);
  EXPECT(!ends_cancelled(&first) && !ends_cancelled(&receive));

  MPI_Irecv(room, length, MPI_BYTE, self, 0, comm, &receive);
  MPI_Cancel(&receive);
  EXPECT(ends_cancelled(&receive));
  MPI_Iprobe(self, 0, comm, &found, MPI_STATUS_IGNORE);
  EXPECT(!found);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (int length = 0; length <= sizeof data; length = length ? 16 * length : 1)
    cancel_in(MPI_COMM_WORLD, length), cancel_in(MPI_COMM_SELF, length);
  MPI_Finalize();
}
