// Rank 1 makes buffer-only sends, and returns early with an error. Rank 0 waits for another message
// before it would receive those. With `wildcard` it names no source.
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IONBF, 0);
  const bool is_wildcard = std::string_view(arguments[1]) == "wildcard";
  const Job job = Job::join().value();
  const Group world = job.world();
  world.barrier().value();
  if (world.rank() == Rank{1}) {
    const std::vector<std::byte> block(is_wildcard ? 1 << 20 : 8);
    for (int count = is_wildcard ? 1 : 200; count > 0 && !std::getenv("CONTROL"); --count)
      world.send_buffered(Rank{0}, Tag{1}, std::span{block}).value();
    std::puts("returning");
    return 1;
  }
  const auto got = world.receive(is_wildcard ? any_source : Rank{1}, Tag{2}, {}).wait(8s);
  if (!got && got.error().cause == Cause::timed_out) std::puts("still waiting");
}
