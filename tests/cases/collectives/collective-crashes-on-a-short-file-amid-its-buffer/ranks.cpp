// An allreduce of 256 KB. At rank 0, the first half of those maps a file of 64 KB.
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;

int main() {
  constexpr std::size_t length = 256 << 10;
  constexpr int rights = PROT_READ | PROT_WRITE;
  const Job job = Job::join().value();
  const Group world = job.world();
  const bool is_first = world.rank() == Rank{0};
  const int file = memfd_create("input", 0);
  if (ftruncate(file, is_first && !std::getenv("CONTROL") ? length / 4 : length / 2) != 0) return 2;
  void* start = mmap(nullptr, length, rights, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mmap(start, length / 2, rights, MAP_SHARED | MAP_FIXED, file, 0) == MAP_FAILED) return 2;
  std::vector<char> sums(length);
  // After these, the group has its shared memory.
  for (int round = 0; round < 200; ++round) world.start_barrier().wait().value();

  const auto outcome =
      world.start_allreduce(Bytes{start, length}, std::span{sums}, {Element::int32, Reduction::sum})
          .wait();
  if (is_first) std::printf("outcome %s\n", outcome ? "success" : name(outcome.error().cause));
}
