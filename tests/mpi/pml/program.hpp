// What the MPI programs of these tests share.
#pragma once

#define OMPI_SKIP_MPICXX 1
#include <mpi.h>

#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <vector>

#define CHECK(condition) ((condition) ? (void)0 : program::give_up(#condition, __LINE__))

namespace program {

using Ints = std::vector<int>;

inline const MPI_Comm world = MPI_COMM_WORLD;
inline int rank = 0;
inline int size = 0;
/// A count of ints that no protocol delivers before the receive is posted.
inline constexpr int large = 300'000;

[[noreturn]] inline void give_up(const char* condition, int line) {
  std::fprintf(stderr, "rank %d, line %d: it is not so that %s\n", rank, line, condition);
  MPI_Abort(world, 1);
  std::abort();
}

inline void begin(bool threads) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const int wanted = threads ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE;
  int provided = 0;
  MPI_Init_thread(nullptr, nullptr, wanted, &provided);
  MPI_Comm_rank(world, &rank);
  MPI_Comm_size(world, &size);
  CHECK(provided >= wanted);
}

inline Ints numbered(int count, int first = 0) {
  Ints numbers(count);
  std::iota(numbers.begin(), numbers.end(), first);
  return numbers;
}

inline MPI_Datatype committed(MPI_Datatype type) {
  MPI_Type_commit(&type);
  return type;
}

/// Between the ranks below `boundary` and the rest.
inline MPI_Comm bridge(MPI_Comm parent, int boundary) {
  MPI_Comm half = MPI_COMM_NULL;
  MPI_Comm both = MPI_COMM_NULL;
  MPI_Comm_split(parent, rank < boundary ? 0 : 1, 0, &half);
  MPI_Intercomm_create(half, 0, parent, rank < boundary ? boundary : 0, 0, &both);
  MPI_Comm_free(&half);
  return both;
}

}  // namespace program
