// Rank 1 writes rising numbers to a word of rank 0, which protects that page for 20 us at a time.
#include <string_view>

#include "../../slow_page.hpp"

int main(int, char** arguments) {
  const Job job = must(Job::join());
  const Group world = job.world();
  const Allocation allocation = must(Allocation::create(page));
  void* start = arguments[1] == std::string_view("allocation") ? allocation.bytes().data()
                                                               : std::aligned_alloc(page, page);
  std::optional region =
      must(job.expose(std::span{static_cast<std::byte*>(start), page}, Access::read_write));
  const Remote place = place_in(world, 0, *region, 0);
  if (std::getenv("CONTROL") != nullptr) region.reset();
  const volatile long& word = *static_cast<long*>(start);
  long rounds = 0, changes = 0;
  for (const auto end = Clock::now() + 2s; Clock::now() < end; ++rounds) {
    if (world.rank().value == 1) {
      (void)world.write(place, std::span{&rounds, 1}).wait();
      continue;
    }
    mprotect(start, page, PROT_READ);
    const long before = word;
    for (const auto until = Clock::now() + 20us; Clock::now() < until;) continue;
    changes += word != before;
    mprotect(start, page, PROT_READ | PROT_WRITE);
    for (const auto until = Clock::now() + 10us; Clock::now() < until;) continue;
  }
  if (world.rank().value == 0) std::printf("%ld changes in %ld spells\n", changes, rounds);
  return !world.barrier();
}
