// Probes in a loop for a message that never comes, and counts this thread's yields.
#include <sched.h>

#include <cstdio>
#include <orrery/orrery.hpp>

using namespace orrery;

namespace {
thread_local int yields = 0;
}

extern "C" int sched_yield() noexcept {
  ++yields;
  return 0;
}

int main(int count, char**) {
  const Job job = Job::join().value();
  const Group world = job.world();
  Request control = world.receive(any_source, Tag{1}, {});
  yields = 0;
  for (int round = 0; round < 2'000'000; ++round) {
    if (count > 1 ? control.test() : world.probe(any_source, any_tag).has_value()) return 1;
  }
  std::printf("yields %d\n", yields);
}
