// A page of rank 0 takes 20 ms to come in, and is evicted 20 ms later. Rank 1 makes an atomic on
// it, and then receives it. It prints what has not ended in 8 s.
#include <vector>

#include "../../slow_page.hpp"

int main() {
  const Job job = must(Job::join());
  const Group world = job.world();
  const bool owns = world.rank() == Rank{0};
  const std::span<std::byte> memory = ending_in_a_slow_page(20ms, true);
  const Region region = must(job.expose(memory, Access::read_write));
  const Remote word = place_in(world, 0, region, 3 * page);
  std::vector<std::byte> buffer(memory.size());
  const auto await = [](Request request, const char* what) {
    if (request.wait(8s)) return;
    std::printf("stuck: %s\n", what);
    std::fflush(stdout);
    std::_Exit(1);
  };
  if (!owns) await(world.fetch_add(word, 1), "an atomic");
  must(world.barrier());
  std::this_thread::sleep_for(100ms);
  if (owns) must(world.send(Rank{1}, Tag{0}, memory, {.protocol = Protocol::pipeline}).wait());
  if (!owns) await(world.receive(Rank{0}, Tag{0}, std::span{buffer}), "a message");
}
