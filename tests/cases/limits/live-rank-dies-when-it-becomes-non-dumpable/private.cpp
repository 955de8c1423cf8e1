// Each rank joins, keeps its memory out of core dumps, and exchanges 1 MB with the other.
#include <sys/prctl.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main() {
  const Job job = Job::join().value();
  const Group world = job.world();
  const int self = world.rank().value;
  if (self == 1 && std::getenv("CONTROL") == nullptr) prctl(PR_SET_DUMPABLE, 0);
  if (!world.barrier()) std::printf("rank %d: the barrier failed\n", self);
  std::vector<char> out(1 << 20, char(self + 1)), in(out.size());
  Request requests[] = {world.send(Rank{1 - self}, Tag{1}, std::span{out}),
                        world.receive(Rank{1 - self}, Tag{1}, std::span{in})};
  const auto done = wait_all(requests, 10s);
  std::printf("rank %d: %s\n", self,
              !done                   ? done.error().message().c_str()
              : in.back() == 2 - self ? "exchanged"
                                      : "wrong bytes");
}
