// Rank 1 writes to page after page of its neighbour, rank 0, for 12 s. Each takes 20 ms to come in.
// Rank 2 is killed at the start, and rank 0 sends to it a second later.
#include <signal.h>

#include <vector>

#include "../../slow_region.hpp"

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  constexpr std::size_t pages = 4096;
  Job job = must(Job::join());
  const Group world = job.world();
  const int self = world.rank().value;
  Region region;
  if (self == 0) region = must(job.expose(slow_pages(pages, 20ms), Access::read_write));
  Remote place = place_in(world, 0, region, 0);
  must(world.barrier());
  const auto start = Clock::now();
  const std::uint64_t value = 1;

  if (self == 1) {
    std::vector<Request> writes(std::getenv("CONTROL") ? 1 : 8);
    for (std::size_t next = 0; seconds_since(start) < 12; must(wait_any(writes))) {
      for (Request& write : writes) {
        if (!write.test()) continue;
        place.offset = next++ % pages * page;
        write = world.write(place, std::span{&value, 1});
      }
    }
  } else if (self == 2) {
    std::this_thread::sleep_for(200ms);
    raise(SIGKILL);
  } else if (self == 0) {
    std::this_thread::sleep_for(1200ms);
    const auto posted = Clock::now();
    const auto sent = world.send(Rank{2}, Tag{}, std::span{&value, 1}).wait();
    std::printf("result: %.2f %s\n", seconds_since(posted),
                sent ? "success" : name(sent.error().cause));
    std::this_thread::sleep_until(start + 12500ms);
  }
}
