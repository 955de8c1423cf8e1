// Rank 0 exposes a window to ranks 1 and 2 in two epochs. Rank 2 is killed, and rank 1 computes
// for 3 s. It then puts 42 in the first epoch, and gets that word in the second.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  setvbuf(stdout, NULL, _IOLBF, 0);
  const int pauses = atoi(argv[1]) == 0;
  int rank = 0, word = 0, pids[3], pid = getpid();
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win window;
  MPI_Win_create(&word, sizeof(word), 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  MPI_Group world, origins, target;
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_incl(world, 2, (int[]){1, 2}, &origins);
  MPI_Group_incl(world, 1, (int[]){0}, &target);
  MPI_Allgather(&pid, 1, MPI_INT, pids, 1, MPI_INT, MPI_COMM_WORLD);
  if (rank == 0) {
    usleep(200000);
    if (pauses) kill(pids[1], SIGSTOP);
    kill(pids[2], SIGKILL);
    for (int epoch = 0; epoch < 2; ++epoch) {
      MPI_Win_post(origins, 0, window);
      MPI_Win_wait(window);
      kill(pids[1], SIGCONT);
    }
    MPI_Recv(&pid, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    printf("the window holds %d\n", word);
  } else if (rank == 1) {
    for (int turn = 0; turn < 30; ++turn) usleep(100000);
    int value = 42, seen = -1;
    MPI_Win_start(target, 0, window);
    MPI_Put(&value, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
    const int put = MPI_Win_complete(window);
    MPI_Win_start(target, 0, window);
    MPI_Get(&seen, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
    const int get = MPI_Win_complete(window);
    printf("put %s, get %s with %d\n", put ? "failed" : "succeeded", get ? "failed" : "succeeded",
           seen);
    MPI_Send(&pid, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
  } else {
    for (;;) pause();
  }
  MPI_Finalize();
}
