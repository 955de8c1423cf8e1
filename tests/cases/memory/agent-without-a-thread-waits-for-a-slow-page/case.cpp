// Ranks 0 and 1 share a machine, and each has a page that takes 5 s. Once the file in
// NO_THREADS exists, rank 2 reads both.
#include "../../slow_page.hpp"

int main() {
  const Job job = must(Job::join());
  const Group world = job.world();
  const int self = world.rank().value;
  Region region;
  if (self < 2) region = must(job.expose(ending_in_a_slow_page(5s), Access::read));
  const Remote places[]{place_in(world, 0, region, 3 * page), place_in(world, 1, region, 3 * page)};
  must(world.barrier());
  if (self == 2) {
    std::this_thread::sleep_for(200ms);
    ::close(::creat(std::getenv("NO_THREADS"), 0600));
    char bytes[2];
    Request reads[]{world.read(places[0], std::span{bytes, 1}),
                    world.read(places[1], std::span{bytes + 1, 1})};
    const auto outcome = wait_all(reads);
    std::printf("reads: %s\n", name(outcome ? Cause::none : outcome.error().cause));
    std::fflush(stdout);
    ::unlink(std::getenv("NO_THREADS"));
  }
  return !world.barrier();
}
