// window_neighbours CASE: what the ranks of a machine do in each other's memory.
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <complex>
#include <csignal>
#include <cstring>
#include <fstream>
#include <span>
#include <string>

#include "mpi/osc/program.hpp"

namespace orrery::test {
namespace {

constexpr std::size_t part_length = 2 << 20;

MPI_Win make_window(char** memory) {
  MPI_Win window;
  MPI_Win_allocate(part_length, 1, MPI_INFO_NULL, MPI_COMM_WORLD, memory, &window);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  return window;
}

/// All ranks add to the same elements, and each value in between is fetched exactly once.
template <typename Number>
void count_together(MPI_Win window, MPI_Datatype type, MPI_Aint at) {
  constexpr int count = 333;
#ifdef __SANITIZE_THREAD__
  constexpr int rounds = 60;
#else
  constexpr int rounds = 300;
#endif
  const std::vector<Number> ones(count, 1);
  std::vector<Number> old(count);
  std::vector<double> sums(count);
  for (int round = 0; round < rounds; ++round) {
    // Otherwise the neighbours would be done before the first record came.
    if (round % 10 == 0) MPI_Barrier(MPI_COMM_WORLD);
    require(MPI_Get_accumulate(ones.data(), count, type, old.data(), count, type, 0, at, count,
                               type, MPI_SUM, window) == MPI_SUCCESS);
    require(MPI_Win_flush(0, window) == MPI_SUCCESS);
    for (int index = 0; index < count; ++index) sums[index] += std::real(old[index]);
  }
  MPI_Allreduce(MPI_IN_PLACE, sums.data(), count, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  const double total = rounds * size;
  require(std::ranges::count(sums, total * (total - 1) / 2) == count);
  MPI_Get(old.data(), count, type, 0, at, count, type, window);
  require(MPI_Win_flush(0, window) == MPI_SUCCESS);
  require(std::ranges::count(old, static_cast<Number>(total)) == count);
}

void contend() {
  char* memory = nullptr;
  MPI_Win window = make_window(&memory);
  MPI_Win_lock_all(0, window);
  for (MPI_Aint at = 0; const MPI_Aint skew : {0, 1, 4, 8}) {
    constexpr MPI_Aint room = 8 << 10;
    count_together<short>(window, MPI_SHORT, (at += room) + skew);
    count_together<double>(window, MPI_DOUBLE, (at += room) + skew);
    count_together<std::complex<double>>(window, MPI_C_DOUBLE_COMPLEX, (at += room) + skew);
  }
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  MPI_Finalize();
}

/// The target is stopped while the accesses begin, so their records fill its ring. The rest of each
/// goes another way, and the accumulates must still keep their order.
void fill_ring() {
  constexpr int count = 30'000;
  std::vector<long> part(3 * count, 1);
  MPI_Win window;
  MPI_Win_create(part.data(), 3L * count * sizeof(long), sizeof(long), MPI_INFO_NULL,
                 MPI_COMM_WORLD, &window);
  int process = ::getpid();
  MPI_Bcast(&process, 1, MPI_INT, 1, MPI_COMM_WORLD);
  MPI_Win_fence(0, window);
  std::vector<long> values(count);
  std::iota(values.begin(), values.end(), 0);
  std::vector<long> fetched(count);
  if (rank == 0) {
    ::kill(process, SIGSTOP);
    MPI_Put(values.data(), count, MPI_LONG, 1, 0, count, MPI_LONG, window);
    MPI_Accumulate(values.data(), count, MPI_LONG, 1, count, count, MPI_LONG, MPI_REPLACE, window);
    ::kill(process, SIGCONT);
    MPI_Get_accumulate(values.data(), count, MPI_LONG, fetched.data(), count, MPI_LONG, 1, count,
                       count, MPI_LONG, MPI_SUM, window);
  }
  require(MPI_Win_fence(0, window) == MPI_SUCCESS);
  for (long index = 0; index < count; ++index) {
    require(rank == 0 ? fetched[index] == index
                      : part[index] == index && part[count + index] == 2 * index &&
                            part[2L * count + index] == 1);
  }
  MPI_Win_free(&window);
  MPI_Finalize();
}

/// Where this process has mapped the parts of a window.
std::vector<std::span<char>> parts;

void find_parts() {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    void* start = nullptr;
    void* end = nullptr;
    std::sscanf(line.c_str(), "%p-%p", &start, &end);
    const std::span part(static_cast<char*>(start), static_cast<char*>(end));
    if (line.find("orrery-window") != std::string::npos && part.size() >= part_length)
      parts.push_back(part);
  }
}

/// The process stops at its very next store into a window, and makes that when it is woken.
void stop_at_next_store() {
  find_parts();
  require(std::ssize(parts) == size);
  std::signal(SIGSEGV, [](int) {
    for (const std::span part : parts) ::mprotect(part.data(), part.size(), PROT_READ | PROT_WRITE);
    ::kill(::getpid(), SIGSTOP);
  });
  for (const std::span part : parts) ::mprotect(part.data(), part.size(), PROT_READ);
}

/// Each odd rank is lost within an access of another kind, and is then woken by its target.
void store_late() {
  char* memory = nullptr;
  MPI_Win window = make_window(&memory);
  const int partner = rank ^ 1;
  const int own_process = ::getpid();
  int process = 0;
  if (rank % 2 != 0) MPI_Win_lock(MPI_LOCK_SHARED, partner, 0, window);
  MPI_Sendrecv(&own_process, 1, MPI_INT, partner, 0, &process, 1, MPI_INT, partner, 0,
               MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank % 2 != 0) {
    const int length = std::array{8, 5000, 1 << 20, 5000}.at(rank / 2);
    const std::vector<char> ones(length, 1);
    stop_at_next_store();
    const int error =
        rank < 7 ? MPI_Put(ones.data(), length, MPI_INT8_T, partner, 0, length, MPI_INT8_T, window)
                 : MPI_Accumulate(ones.data(), length, MPI_INT8_T, partner, 0, length, MPI_INT8_T,
                                  MPI_SUM, window);
    require(error != MPI_SUCCESS && MPI_Win_unlock(partner, window) != MPI_SUCCESS);
    return;
  }
  require(MPI_Win_lock(MPI_LOCK_EXCLUSIVE, rank, 0, window) == MPI_SUCCESS);
  while (::kill(process, SIGCONT) == 0) ::usleep(10'000);
  require(std::ranges::count(std::span(memory, part_length), 0) == part_length);
}

}  // namespace
}  // namespace orrery::test

int main(int, char** arguments) {
  using namespace orrery::test;
  begin();
  const std::string name = arguments[1];
  (name == "contend" ? contend : name == "fill_ring" ? fill_ring : store_late)();
  say("done");
  std::_Exit(0);
}
