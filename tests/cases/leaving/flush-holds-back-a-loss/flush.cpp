// Rank 0 has a buffer-only send of 1 MB for each of ranks 1 and 2, and flushes. Rank 2 dies.
// Rank 1 is alive, and posts its receive after the given number of seconds.
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;
using Clock = std::chrono::steady_clock;

int main(int, char** arguments) {
  const Job job = Job::join().value();
  const Group world = job.world();
  std::vector<char> block(1 << 20);
  if (world.rank().value == 0) {
    for (const int peer : {2, 1}) {
      if (!world.send_buffered(Rank{peer}, Tag{1}, std::span{block})) return 1;
    }
  }
  (void)world.barrier();
  if (world.rank().value == 2) usleep(200'000), _exit(9);
  if (world.rank().value == 1) {
    sleep(std::atoi(arguments[1]));
    return !world.receive(Rank{0}, Tag{1}, std::span{block}).wait();
  }
  const auto start = Clock::now();
  const auto flushed = job.flush();
  const auto took = std::chrono::duration_cast<std::chrono::milliseconds>(Clock::now() - start);
  std::printf("flush %ld %s\n", long(took.count()) - 200,
              flushed ? "ok" : name(flushed.error().cause));
}
