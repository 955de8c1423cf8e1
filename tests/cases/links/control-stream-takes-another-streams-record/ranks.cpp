// In each step, three machines exchange halos of 1 KB with each other. A halo is filled with its
// receiver's rank and the step.
#include <array>
#include <cstdio>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;

int main() {
  const Job job = Job::join().value();
  const Group world = job.world();
  const int self = world.rank().value;
  using Halo = std::array<std::array<int, 2>, 128>;
  for (int step = 0; step < 100; ++step) {
    std::array<Halo, 3> outgoing;
    std::array<Halo, 3> incoming{};
    std::vector<Request> requests;
    for (int peer = 0; peer < 3; ++peer) {
      outgoing[peer].fill({peer, step});
      if (peer == self) continue;
      requests.push_back(world.receive(Rank{peer}, Tag{0}, std::span{incoming[peer]}));
      requests.push_back(world.send(Rank{peer}, Tag{0}, std::span{outgoing[peer]}));
    }
    wait_all(requests).value();
    if (self != 0 && incoming[0] != outgoing[self])
      std::printf("wrong: in step %d, rank %d received the halo for rank %d\n", step, self,
                  incoming[0][0][0]);
  }
  world.barrier().value();
  if (self == 0) std::puts("finished");
}
