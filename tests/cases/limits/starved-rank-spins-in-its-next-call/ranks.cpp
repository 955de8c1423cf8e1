// Rank 0 runs out of memory, and rank 1 then sends it an empty message in each of 12,000 contexts.
// Rank 0 next makes one call. Argument: `wait` for a wait of 10 ms, or `leave`.
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>

#include "../../empty_heap.hpp"

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IONBF, 0);
  Job job = Job::join().value();
  const Group world = job.world();
  world.barrier().value();
  if (world.rank() == Rank{1}) {
    std::this_thread::sleep_for(1s);
    for (std::uint32_t context = std::getenv("CONTROL") ? 100 : 12'000; context > 0; --context)
      world.with_context({context}).value().send_buffered(Rank{0}, Tag{1}, {}).value();
    std::ignore = world.receive(Rank{0}, Tag{2}, {}).wait(20s);
    return 0;
  }

  std::signal(SIGALRM, [](int) { _exit(write(1, "stuck\n", 6) < 0 ? 2 : 1); });
  Request idle = world.receive(Rank{1}, Tag{2}, {});
  use_up_memory();
  std::this_thread::sleep_for(3s);
  alarm(6);
  if (arguments[1][0] == 'w') {
    std::ignore = idle.wait(10ms);
  } else {
    std::ignore = job.leave();
  }
  alarm(0);
  set_limit(RLIM_INFINITY);
  std::puts("returned");
}
