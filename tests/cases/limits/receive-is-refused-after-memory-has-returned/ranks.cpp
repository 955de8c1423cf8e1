// Rank 0 is out of memory for three seconds, in which it makes no call. Meanwhile rank 1 sends it
// an empty message in each of 12,000 contexts. Rank 0 lifts its limit, and then posts a receive.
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
    std::this_thread::sleep_for(1s);
    for (std::uint32_t context = std::getenv("CONTROL") ? 100 : 12'000; context > 0; --context)
      world.with_context({context}).value().send_buffered(Rank{0}, Tag{1}, {}).value();
    std::ignore = world.receive(Rank{0}, Tag{2}, {}).wait(20s);
    std::ignore = world.send(Rank{0}, Tag{3}, {}).wait(10s);
    return 0;
  }

  use_up_memory();
  std::this_thread::sleep_for(3s + 60ms);
  set_limit(RLIM_INFINITY);
  Request answer = world.receive(Rank{1}, Tag{3}, {});
  std::ignore = world.send(Rank{1}, Tag{2}, {}).wait(10s);
  const auto received = answer.wait(10s);
  std::printf("the receive gave: %s\n", received ? "success" : name(received.error().cause));
}
