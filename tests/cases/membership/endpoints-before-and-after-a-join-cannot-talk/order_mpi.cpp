// Rank 0 makes a window of its own before all join the job, or with an argument after that. Then
// all make a window together, and each puts a number into the next one's part.
#include <mpi.h>

#include <cstdio>
#include <orrery/orrery.hpp>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank, *part;
  MPI_Win own, window;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  std::optional<orrery::Job> job;
  if (argc > 1) job = orrery::Job::join().value();
  if (rank == 0)
    MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_SELF, &part, &own), MPI_Win_free(&own);
  if (!job) job = orrery::Job::join().value();
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &part, &window);
  MPI_Win_fence(0, window);
  MPI_Put(&rank, 1, MPI_INT, 1 - rank, 0, 1, MPI_INT, window);
  MPI_Win_fence(0, window);
  MPI_Win_free(&window);
  if (rank == 0) std::puts("window: success");
  MPI_Finalize();
}
