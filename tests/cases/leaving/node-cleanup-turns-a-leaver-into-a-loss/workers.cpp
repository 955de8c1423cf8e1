// All ranks but the first two leave together. Those wait with wildcards for longer than a loss
// takes to be found, and then greet each other.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>

static void require(const auto& result) {
  if (result) return;
  std::fprintf(stderr, "error: %s\n", result.error().message().c_str());
  std::exit(1);
}

int main() {
  using namespace orrery;
  const auto job = Job::join();
  require(job);
  const Group world = job->world();
  require(world.barrier());
  sleep(1);
  const int self = world.rank().value;
  if (self > 1) return 0;
  Request wildcard = world.receive(any_source, Tag{}, {});
  sleep(7);
  require(world.send(Rank{1 - self}, Tag{}, {}).wait());
  require(wildcard.wait());
  std::puts("done");
}
