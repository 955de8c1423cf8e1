// Rank 0 is out of memory, while rank 1 sends it a message in each of 12,000 contexts. It makes one
// call, and would then lift its limit.
#include <sys/resource.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>

#include "../../empty_heap.hpp"

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IONBF, 0);
  const Job job = Job::join().value();
  const Group world = job.world();
  world.barrier().value();
  if (world.rank() == Rank{1}) {
    std::this_thread::sleep_for(500ms);
    for (std::uint32_t context = std::getenv("CONTROL") ? 100 : 12'000; context > 0; --context)
      world.with_context({context}).value().send_buffered(Rank{0}, Tag{1}, {}).value();
    if (std::string_view(arguments[1]) == "barrier") std::ignore = world.barrier();
    std::ignore = world.receive(Rank{0}, Tag{2}, {}).wait(20s);
    return 0;
  }

  Request earlier;
  const bool drops_earlier = std::string_view(arguments[1]) == "earlier";
  static const std::byte block[1 << 20]{};
  if (drops_earlier) earlier = world.send(Rank{1}, Tag{3}, std::span{block});
  use_up_memory();
  std::this_thread::sleep_for(2s);
  std::puts("calling");
  if (drops_earlier) {
    earlier = {};
  } else if (std::string_view(arguments[1]) == "send") {
    std::ignore = world.send(Rank{1}, Tag{3}, {}).wait(300ms);
  } else if (std::string_view(arguments[1]) == "barrier") {
    std::ignore = world.barrier();
  } else {
    std::ignore = job.statistics();
  }
  std::puts("returned");
  set_limit(RLIM_INFINITY);
  std::ignore = world.send(Rank{1}, Tag{2}, {}).wait(10s);
}
