// Rank 0 prints the messages for each rank of MPI_Win_lock_all with its unlock, and of an
// MPI_Alltoallv around a ring. The last figure counts wrong answers.
#include <mpi.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <vector>

int main(int count, char** words) {
  MPI_Init(&count, &words);
  MPI_Comm world = MPI_COMM_WORLD;
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(world, &rank);
  MPI_Comm_size(world, &size);
  const int next = (rank + 1) % size;
  const int previous = (rank + size - 1) % size;
  const orrery::Endpoint observer = orrery::Endpoint::open().value();
  const auto messages_of = [&](const auto& call) {
    const unsigned long before = observer.statistics().value().eager_messages;
    MPI_Barrier(world);
    call();
    MPI_Barrier(world);
    return observer.statistics().value().eager_messages - before;
  };

  std::vector<int> part(1 + 5 * rank, rank);
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_create(part.data(), static_cast<MPI_Aint>(part.size() * sizeof(int)), sizeof(int),
                 MPI_INFO_NULL, world, &window);
  const int far = (rank + size / 2) % size;
  int read = -1;
  const unsigned long for_locks = messages_of([&] {
    MPI_Win_lock_all(0, window);
    MPI_Get(&read, 1, MPI_INT, far, MPI_Aint{5} * far, 1, MPI_INT, window);
    MPI_Win_unlock_all(window);
  });
  MPI_Win_free(&window);

  std::vector<int> out(size);
  std::vector<int> in(size);
  const std::vector<int> starts(size);
  out[next] = in[previous] = 1;
  int heard = -1;
  const auto exchange = [&] {
    return MPI_Alltoallv(&rank, out.data(), starts.data(), MPI_INT, &heard, in.data(),
                         starts.data(), MPI_INT, world);
  };
  const unsigned long for_ring = messages_of(exchange);
  unsigned long sums[] = {for_locks, for_ring, read != far || heard != previous ? 1UL : 0UL};

  // A block that is wrongly left out fails the call everywhere.
  MPI_Comm whole = world;
  MPI_Comm_dup(whole, &world);
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  if (rank == 3) out[next] = 0;
  if (exchange() == MPI_SUCCESS) ++sums[2];

  MPI_Allreduce(MPI_IN_PLACE, sums, 3, MPI_UNSIGNED_LONG, MPI_SUM, whole);
  // Each rank has counted those of its whole machine.
  const unsigned long counts = size * 4UL;
  if (rank == 0) std::printf("%lu %lu %lu\n", sums[0] / counts, sums[1] / counts, sums[2]);
  MPI_Finalize();
}
