// usage: case untouched|touched
// Rank 1 makes 900 atomics at once, each on another huge page of rank 0's. It prints how long they
// took, and rank 0 for how long its agent has run, which includes every first touch.
#include <sys/mman.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

constexpr std::size_t pages = 900;
constexpr std::size_t page_bytes = 2 << 20;

char* map(bool touch) {
  void* start =
      mmap(nullptr, pages * page_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(start, pages * page_bytes, MADV_HUGEPAGE);
  for (std::size_t page = 0; touch && page < pages; ++page)
    static_cast<volatile char*>(start)[page * page_bytes] = 0;
  return static_cast<char*>(start);
}

int main(int, char** arguments) {
  const Job job = Job::join().value();
  const Group world = job.world();
  Region region;
  if (world.rank() == Rank{0}) {
    // In a virtual machine, pages that were freed a moment ago are quick. This uses them up.
    map(true);
    char* memory = map(std::string(arguments[1]) == "touched");
    region = job.expose({memory, pages * page_bytes}, Access::read_write).value();
  }
  Key key = region.key();
  if (!world.broadcast(Rank{0}, {&key, sizeof(key)}) || !world.barrier()) return 2;
  if (world.rank() == Rank{1}) {
    const auto start = std::chrono::steady_clock::now();
    std::vector<Request> all;
    for (std::size_t page = 0; page < pages; ++page)
      all.push_back(world.fetch_add({Rank{0}, key, page * page_bytes}, 1));
    if (!wait_all(all)) return 2;
    std::printf("took %ld\n", long((std::chrono::steady_clock::now() - start) / 1ms));
  }
  if (!world.barrier()) return 2;
  if (world.rank() == Rank{0}) {
    clockid_t clock{};
    timespec used{};
    clock_getcpuclockid(job.statistics()->agent_process, &clock);
    clock_gettime(clock, &used);
    std::printf("ran %ld\n", used.tv_sec * 1000 + used.tv_nsec / 1'000'000);
  }
}
