// usage: case both|one
// Rank 0 exposes its window to ranks 1 and 2, or only to rank 2, which dies. Rank 1 hears of that
// in a receive, so it skips its access, and waits to recover together with rank 0.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void give_up(int signal) {
  _exit(1);
}

/// Rank 1's part in the epoch that has ended without it must succeed, and not end the next epoch.
static void go_on(int rank, MPI_Group world, MPI_Win window, const int* value, int is_late) {
  MPI_Group other;
  MPI_Group_incl(world, 1, (int[]){1 - rank}, &other);
  if (rank == 0) {
    MPI_Win_post(other, 0, window);
    if (MPI_Win_wait(window) == MPI_SUCCESS && *value == 7) puts("resumed");
    return;
  }
  const int seven = 7;
  if (is_late) MPI_Win_start(other, 0, window);
  if (is_late && MPI_Win_complete(window) != MPI_SUCCESS) puts("WRONG");
  MPI_Win_start(other, 0, window);
  MPI_Put(&seven, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
  if (MPI_Win_complete(window) != MPI_SUCCESS) puts("WRONG");
}

int main(int argc, char** argv) {
  int rank, value = 0;
  MPI_Group world, origins;
  MPI_Win window;
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_incl(world, strcmp(argv[1], "both") == 0 ? 2 : 1, (int[]){2, 1}, &origins);
  MPI_Win_create(&value, sizeof value, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) {
    sleep(1);
    raise(SIGKILL);
  } else if (rank == 1) {
    MPI_Recv(&value, 1, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Recv(NULL, 0, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  } else {
    MPI_Win_post(origins, 0, window);
    puts("ready");
    signal(SIGALRM, give_up);
    alarm(15);
    if (MPI_Win_wait(window) != MPI_SUCCESS) puts("returned");
    MPI_Send(NULL, 0, MPI_INT, 1, 1, MPI_COMM_WORLD);
  }
  go_on(rank, world, window, &value, strcmp(argv[1], "both") == 0);
  MPI_Finalize();
}
