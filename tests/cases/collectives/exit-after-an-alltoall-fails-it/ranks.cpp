// ranks KIND BYTES ROUNDS: every rank exits as soon as the last of so many collectives has ended.
// Each value or block has that length.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <string_view>
#include <vector>

using namespace orrery;

int main(int /*count*/, char** words) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  auto job = Job::join().value();
  const Group world = job.world();
  const std::string_view kind = words[1];
  std::vector<int> values(std::atoi(words[2]) / sizeof(int));
  std::vector<int> outgoing(values.size() * world.size());
  std::vector<int> incoming(outgoing.size());
  const std::span own{values};
  const Operator sum = operator_for<int>(Reduction::sum);
  const auto start = [&] {
    if (kind == "allreduce") return world.start_allreduce(own, own, sum);
    return world.start_alltoall(std::span{outgoing}, std::span{incoming});
  };
  world.barrier().value();
  if (world.rank().value == 0) std::puts("started");
  for (int round = std::atoi(words[3]); round > 0; --round) {
    if (round == 1 && world.rank().value == world.size() - 1) usleep(20'000);
    if (const auto done = start().wait(); !done)
      std::printf("FAILED at rank %d: %s\n", world.rank().value, done.error().message().c_str());
  }
  if (std::getenv("CONTROL") != nullptr) (void)job.leave();
  _exit(0);
}
