// Rank 0 holds two messages, and runs out of memory. Rank 1 then sends it one in each of 6,000
// contexts. Rank 0 asks for the first two.
#include <sys/resource.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>

#include "../../empty_heap.hpp"

using namespace orrery;
using namespace std::chrono_literals;

int main() {
  std::setvbuf(stdout, nullptr, _IONBF, 0);
  const Job job = Job::join().value();
  const Group world = job.world();
  world.barrier().value();
  if (world.rank() == Rank{1}) {
    for (int each = 0; each < 3; ++each) world.send(Rank{0}, Tag{5}, {}).wait().value();
    std::this_thread::sleep_for(500ms);
    for (std::uint32_t context = std::getenv("CONTROL") ? 100 : 6000; context > 0; --context)
      world.with_context({context}).value().send_buffered(Rank{0}, Tag{1}, {}).value();
    std::ignore = world.receive(Rank{0}, Tag{2}, {}).wait(20s);
    return 0;
  }

  world.receive(Rank{1}, Tag{5}, {}).wait().value();
  use_up_memory();
  std::this_thread::sleep_for(2s);
  const auto receive = [&](Rank from) {
    const auto done = world.receive(from, Tag{5}, {}).wait(2s);
    return done ? "success" : name(done.error().cause);
  };
  const char* named = receive(Rank{1});
  std::printf("the receives gave: %s %s\n", named, receive(any_source));
  set_limit(RLIM_INFINITY);
  std::ignore = world.send(Rank{1}, Tag{2}, {}).wait(10s);
}
