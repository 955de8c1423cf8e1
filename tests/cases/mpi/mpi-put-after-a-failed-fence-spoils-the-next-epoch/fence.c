// Rank 2 dies, so a fence fails. Rank 0 is then refused a put to it, and goes on with locks on rank
// 1. It does that in a window of either flavor, and ends each put in two ways.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static const int one = 1;

static void miss_the_dead(MPI_Win window) {
  const int fenced = MPI_Win_fence(0, window);
  // The fence may have failed on another's word, before this rank has seen the death itself.
  while (MPI_Win_flush(2, window) == MPI_SUCCESS) continue;
  printf("the dead: fence %d put %d\n", fenced,
         MPI_Put(&one, 1, MPI_INT, 2, 0, 1, MPI_INT, window));
}

static void go_on(MPI_Win window) {
  miss_the_dead(window);
  int error = MPI_Win_lock(MPI_LOCK_SHARED, 1, 0, window);
  error |= MPI_Put(&one, 1, MPI_INT, 1, 0, 1, MPI_INT, window);
  error |= MPI_Win_flush_all(window);
  printf("survivors: %d\n", error | MPI_Win_unlock(1, window));

  miss_the_dead(window);
  error = MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
  error |= MPI_Put(&one, 1, MPI_INT, 1, 0, 1, MPI_INT, window);
  printf("survivors: %d\n", error | MPI_Win_unlock_all(window));
}

int main(int argc, char** argv) {
  int rank, own, *allocated;
  MPI_Win windows[2];
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_create(&own, sizeof own, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &windows[0]);
  MPI_Win_allocate(sizeof(int), 1, MPI_INFO_NULL, MPI_COMM_WORLD, &allocated, &windows[1]);
  for (int index = 0; index < 2; ++index) MPI_Win_set_errhandler(windows[index], MPI_ERRORS_RETURN);
  // Nobody dies before the others have their windows.
  if (rank < 2) MPI_Send(NULL, 0, MPI_INT, 2, 0, MPI_COMM_WORLD);
  for (int from = 0; rank == 2 && from < 2; ++from)
    MPI_Recv(NULL, 0, MPI_INT, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 2) raise(SIGKILL);
  if (rank == 0) go_on(windows[0]), go_on(windows[1]), fflush(stdout), fclose(fopen(argv[1], "w"));
  while (access(argv[1], F_OK) != 0) usleep(1000);
  _exit(0);
}
