// Rank 0 cancels sends, waits for them, and makes a file. Rank 1 looks for that without calling
// MPI. It then receives the sends that were not cancelled, which have the same tag.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { sends = 7, large = 1 << 20 };
static int data[large + sends];

static int is_cancelled(MPI_Request* send) {
  int cancelled;
  MPI_Status status;
  MPI_Cancel(send), MPI_Wait(send, &status), MPI_Test_cancelled(&status, &cancelled);
  return cancelled;
}

// The odd ones are large and standard. Numbers 0, 3 and 6 are cancelled, the last first.
static void send_and_cancel(const char* file) {
  MPI_Request all[sends];
  for (int index = 0; index < sends; ++index) data[index] = index;
  for (int index = 0; index < sends; ++index) {
    if (index % 2) MPI_Isend(data + index, large, MPI_INT, 1, 0, MPI_COMM_WORLD, &all[index]);
    if (index % 2 == 0) MPI_Issend(data + index, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, &all[index]);
  }
  for (int index = sends - 1; index >= 0; index -= 3)
    if (!is_cancelled(&all[index])) puts("wrong: not cancelled");
  fclose(fopen(file, "w"));
  MPI_Waitall(sends, all, MPI_STATUSES_IGNORE);
  MPI_Send(NULL, 0, MPI_INT, 1, 1, MPI_COMM_WORLD);
}

static void look_and_receive(const char* file) {
  for (int looks = 0; looks < 3000 && access(file, F_OK) != 0; ++looks) usleep(10000);
  puts(access(file, F_OK) == 0 ? "local" : "waiting"), fflush(stdout);
  for (MPI_Status status = {0}; status.MPI_TAG == 0;) {
    MPI_Recv(data, large, MPI_INT, 0, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    status.MPI_TAG == 0 ? printf("%d ", data[0]) : puts("arrived");
  }
}

// A send to itself that a matched probe has taken is past cancelling, and the call must say so.
static void cancel_own_claimed(int rank) {
  int cancelled;
  MPI_Request send;
  MPI_Message message;
  MPI_Status status;
  MPI_Issend(NULL, 0, MPI_INT, rank, 2, MPI_COMM_WORLD, &send);
  MPI_Mprobe(rank, 2, MPI_COMM_WORLD, &message, MPI_STATUS_IGNORE);
  MPI_Cancel(&send), MPI_Mrecv(NULL, 0, MPI_INT, &message, MPI_STATUS_IGNORE);
  MPI_Wait(&send, &status), MPI_Test_cancelled(&status, &cancelled);
  if (cancelled) puts("wrong: received and cancelled");
}

int main(int argc, char** argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  rank == 0 ? send_and_cancel(argv[1]) : look_and_receive(argv[1]);
  cancel_own_claimed(rank);
  MPI_Finalize();
}
