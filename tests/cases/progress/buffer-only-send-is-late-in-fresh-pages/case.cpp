// Rank 0 makes a buffer-only send of 8 MB, and then shorter ones, each after a flush.
#include <sys/prctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <cstdio>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;

static long page_faults() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;
}

int main(int count, char**) {
  // A huge page would hide 512 faults.
  prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  Job job = Job::join().value();
  const Group world = job.world();
  std::vector<char> memory(8 << 20, 1);
  long faults = 0;
  for (char round = 0; round < 16; ++round) {
    const std::span message =
        std::span{memory}.first(memory.size() - (count > 1 ? 0 : round * 500'000));
    if (world.rank().value == 0) {
      std::ranges::fill(message, round);
      const long before = page_faults();
      world.send_buffered(Rank{1}, Tag{1}, message).value();
      if (round > 0) faults += page_faults() - before;
      job.flush().value();
    } else {
      world.receive(Rank{0}, Tag{1}, message).wait().value();
      if (std::ranges::count(message, round) != std::ssize(message)) return 1;
    }
  }
  world.barrier().value();
  if (world.rank().value == 0)
    std::printf("%s: the later sends met %ld page faults\n", faults > 1000 ? "broken" : "held",
                faults);
}
