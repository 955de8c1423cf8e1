// usage: case put|get|fetch create|allocate
// Rank 0 exposes its window to ranks 1 and 2, and rank 2 dies. Rank 1 takes its part once rank 0
// has had its error and has changed a word of the window, or else after 8 s.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { offered, late, next, words };

static void be_target(MPI_Group both, MPI_Group survivor, MPI_Win window, int* values) {
  MPI_Win_post(both, 0, window);
  puts("ready");
  if (MPI_Win_wait(window) == MPI_SUCCESS) puts("hidden");
  values[offered] = 2;
  MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
  MPI_Win_post(survivor, 0, window);
  const int has_resumed = MPI_Win_wait(window) == MPI_SUCCESS && values[next] == 7;
  char verdict[16] = "";
  MPI_Recv(verdict, sizeof verdict, MPI_CHAR, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  puts(verdict);
  if (values[late] == 5) puts("stored");
  if (has_resumed) puts("resumed");
}

static void be_late(MPI_Group target, MPI_Win window, const char* access) {
  const int reads = strcmp(access, "put") != 0;
  const int five = 5, seven = 7;
  int has_heard = 0, first = 0, second = 0;
  for (const double end = MPI_Wtime() + 8; !has_heard && MPI_Wtime() < end; usleep(1000))
    MPI_Iprobe(0, 0, MPI_COMM_WORLD, &has_heard, MPI_STATUS_IGNORE);
  MPI_Win_start(target, 0, window);
  if (strcmp(access, "get") == 0) MPI_Get(&first, 1, MPI_INT, 0, offered, 1, MPI_INT, window);
  if (strcmp(access, "fetch") == 0)
    MPI_Fetch_and_op(NULL, &first, MPI_INT, 0, offered, MPI_NO_OP, window);
  if (!reads) MPI_Put(&five, 1, MPI_INT, 0, late, 1, MPI_INT, window);
  const char* verdict = "failed";
  if (MPI_Win_complete(window) == MPI_SUCCESS) verdict = reads && first != 1 ? "wrong" : "done";
  MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Win_start(target, 0, window);
  MPI_Get(&second, 1, MPI_INT, 0, offered, 1, MPI_INT, window);
  MPI_Put(&seven, 1, MPI_INT, 0, next, 1, MPI_INT, window);
  if (MPI_Win_complete(window) != MPI_SUCCESS || second != 2) verdict = "spoilt";
  MPI_Send(verdict, strlen(verdict), MPI_CHAR, 0, 0, MPI_COMM_WORLD);
}

int main(int argc, char** argv) {
  int rank, own[words], *values = own;
  MPI_Group world, both, other;
  MPI_Win window;
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_incl(world, 2, (int[]){1, 2}, &both);
  MPI_Group_incl(world, 1, (int[]){rank == 0}, &other);
  if (strcmp(argv[2], "create") == 0) {
    MPI_Win_create(own, sizeof own, sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  } else {
    MPI_Win_allocate(sizeof own, sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD, &values, &window);
  }
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  memcpy(values, (int[words]){[offered] = 1}, sizeof own);
  // A get of an earlier epoch must not count for the late one.
  if (rank == 0) {
    MPI_Win_post(both, 0, window);
    MPI_Win_wait(window);
  } else {
    int value;
    MPI_Win_start(other, 0, window);
    MPI_Get(&value, 1, MPI_INT, 0, offered, 1, MPI_INT, window);
    MPI_Win_complete(window);
  }
  if (rank == 2) {
    for (int from = 0; from < 2; ++from)
      MPI_Recv(NULL, 0, MPI_INT, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    raise(SIGKILL);
  }
  MPI_Send(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD);
  if (rank == 0) be_target(both, other, window, values);
  if (rank == 1) be_late(other, window, argv[1]);
  MPI_Finalize();
}
