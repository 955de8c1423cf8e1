// Ranks 0 and 1 share a machine. An atomic of rank 2 is stuck in a slow page of rank 0, while rank
// 3 makes one at the same place in a page of rank 1. The arguments say what memory these two pages
// are.
#include <string_view>

#include "../../slow_page.hpp"

int main(int, char** arguments) {
  const Job job = must(Job::join());
  const Group world = job.world();
  const int self = world.rank().value;
  const std::string_view kind = arguments[self == 0 ? 1 : 2];
  const Allocation allocation = must(Allocation::create(page));
  const std::span<std::byte> memory =
      kind == "allocation"
          ? allocation.bytes()
          : ending_in_a_slow_page(3s, false, kind == "shared" ? MAP_SHARED : MAP_PRIVATE);
  const Region region = must(job.expose(memory, Access::read_write));
  const Remote slow = place_in(world, 0, region, 3 * page);
  const Remote quick = place_in(world, 1, region, 0);
  must(world.barrier());
  std::this_thread::sleep_for(200ms);
  if (self == 2) must(world.swap(slow, 1).wait());
  if (self == 3) {
    std::this_thread::sleep_for(500ms);
    const auto start = Clock::now();
    must(world.swap(quick, 1).wait());
    std::printf("took %ld\n", long((Clock::now() - start) / 1ms));
  }
  return !world.barrier();
}
