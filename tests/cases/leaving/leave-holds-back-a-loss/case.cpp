#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main(int count, char**) {
  Job job = Job::join().value();
  const Group world = job.world();
  std::vector<char> block(1 << 20);
  if (!world.barrier()) return 1;
  if (world.rank() == Rank{2}) {
    sleep(1);
    raise(SIGKILL);
  } else if (world.rank() == Rank{1}) {
    sleep(count > 1 ? 0 : 8);
    if (!world.receive(Rank{0}, Tag{1}, std::span{block}).wait())
      std::puts("broken: the live peer's message was lost");
  } else {
    for (const int peer : {1, 2}) {
      if (!world.send_buffered(Rank{peer}, Tag{1}, std::span{block})) return 1;
    }
    const auto start = std::chrono::steady_clock::now();
    const bool failed = !job.leave();
    const double seconds = (std::chrono::steady_clock::now() - start) / 1.0s - 1;
    std::printf("%s: the leave %s %.1f s after the death\n",
                failed && seconds < 5 ? "held" : "broken", failed ? "failed" : "succeeded",
                seconds);
  }
}
