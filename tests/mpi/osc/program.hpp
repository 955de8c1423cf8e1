// What the programs that test windows share. Each rank prints "done" if it found nothing wrong.
#pragma once

#define OMPI_SKIP_MPICXX 1
#include <mpi.h>

#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <source_location>
#include <vector>

namespace orrery::test {

inline int rank;
inline int size;

inline void require(bool condition, std::source_location place = std::source_location::current()) {
  if (condition) return;
  std::printf("rank %d is wrong at line %u\n", rank, place.line());
  std::fflush(stdout);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

inline void begin(int threading = MPI_THREAD_SINGLE) {
  int provided = 0;
  MPI_Init_thread(nullptr, nullptr, threading, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  require(provided >= threading);
}

inline void say(const char* word) {
  std::printf("%s\n", word);
  std::fflush(stdout);
}

/// Some ranks of the world.
class Ranks {
 public:
  explicit Ranks(const std::vector<int>& ranks) {
    MPI_Group world;
    MPI_Comm_group(MPI_COMM_WORLD, &world);
    MPI_Group_incl(world, static_cast<int>(ranks.size()), ranks.data(), &group_);
    MPI_Group_free(&world);
  }
  Ranks(const Ranks&) = delete;
  ~Ranks() {
    if (group_ != MPI_GROUP_EMPTY) MPI_Group_free(&group_);
  }
  operator MPI_Group() const { return group_; }

 private:
  MPI_Group group_;
};

}  // namespace orrery::test
