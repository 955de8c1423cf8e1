// Rank 0 gets from a killed and a live rank, and counts the requests that MPI_Testsome never
// reports.
#include <mpi.h>
#include <signal.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <thread>

int main(int argc, char** argv) {
  int rank = 0, word = 42, provided;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win window;
  MPI_Win_create(&word, sizeof(word), 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  MPI_Win_lock_all(MPI_MODE_NOCHECK, window);
  sleep(1);
  if (rank == 1) raise(SIGKILL);
  sleep(rank == 2 ? 40 : 1);
  if (std::atoi(argv[1]) == 0) {
    std::thread([] {
      for (int found;;) MPI_Iprobe(0, 0, MPI_COMM_SELF, &found, MPI_STATUS_IGNORE);
    }).detach();
  }
  constexpr int count = 200;
  long unreported = 0;
  for (const double end = MPI_Wtime() + 10; unreported == 0 && MPI_Wtime() < end;) {
    MPI_Request requests[count];
    MPI_Status statuses[count];
    int got[count], indices[count], over = 0;
    for (int at = 0; at < count; ++at) {
      requests[at] = MPI_REQUEST_NULL;
      unreported += MPI_Rget(got + at, 1, MPI_INT, 1 + at % 2, 0, 1, MPI_INT, window,
                             requests + at) == MPI_SUCCESS;
    }
    for (; over != MPI_UNDEFINED; MPI_Testsome(count, requests, &over, indices, statuses))
      unreported -= over;
  }
  std::printf("unreported %ld\n", unreported);
  std::fflush(stdout);
  MPI_Abort(MPI_COMM_WORLD, 3);
}
