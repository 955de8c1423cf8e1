// Rank 2 reads page after page of rank 0, on another machine, for 12 s. Each takes 20 ms to come
// in. Meanwhile rank 0 sends blocks of 1 MB of resident memory to rank 3, the reader's neighbour.
#include <vector>

#include "../../slow_region.hpp"

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  constexpr std::size_t pages = 4096;
  Job job = must(Job::join());
  const Group world = job.world();
  const int self = world.rank().value;
  const auto delay = std::getenv("CONTROL") ? 0ms : 20ms;
  Region region;
  if (self == 0) region = must(job.expose(slow_pages(pages, delay), Access::read));
  Remote place = place_in(world, 0, region, 0);
  std::vector<char> block(1 << 20, 1);
  must(world.barrier());
  const auto start = Clock::now();

  if (self == 2) {
    std::uint64_t values[8];
    std::vector<Request> reads(8);
    for (std::size_t next = 0; seconds_since(start) < 12; must(wait_any(reads))) {
      for (std::size_t index = 0; index < reads.size(); ++index) {
        if (!reads[index].test()) continue;
        place.offset = next++ % pages * page;
        reads[index] = world.read(place, std::span{&values[index], 1});
      }
    }
  } else if (self != 1) {
    std::this_thread::sleep_for(500ms);
    double slowest = 0;
    for (int count = 0; count < 10; ++count) {
      const auto posted = Clock::now();
      must((self == 0 ? world.send(Rank{3}, Tag{}, std::span{block})
                      : world.receive(Rank{0}, Tag{}, std::span{block}))
               .wait());
      slowest = std::max(slowest, seconds_since(posted));
    }
    if (self == 3) std::printf("result: %.2f\n", slowest);
  }
  must(world.barrier());
}
