// In each step, every rank exchanges a halo of 1 KB with its partner on the other machine. A halo
// is filled with its sender's rank and the step.
#include <array>
#include <cstdio>
#include <orrery/orrery.hpp>

using namespace orrery;

int main() {
  const Job job = Job::join().value();
  const Group world = job.world();
  const int self = world.rank().value;
  const Rank partner{self ^ 2};
  const Rank neighbour{self ^ 1};
  using Halo = std::array<std::array<int, 2>, 128>;
  for (int step = 0; step < 3000; ++step) {
    Halo outgoing;
    Halo incoming{};
    Halo expected;
    outgoing.fill({self, step});
    expected.fill({partner.value, step});
    std::array requests{world.receive(partner, Tag{0}, std::span{incoming}),
                        world.send(partner, Tag{0}, std::span{outgoing}),
                        world.receive(neighbour, Tag{0}, {}), world.send(neighbour, Tag{0}, {})};
    wait_all(requests).value();
    if (incoming != expected)
      std::printf("wrong: in step %d, rank %d received from rank %d the halo of rank %d, step %d\n",
                  step, self, partner.value, incoming[0][0], incoming[0][1]);
  }
  world.barrier().value();
  if (self == 0) std::puts("finished");
}
