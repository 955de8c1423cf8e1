// A thousand round trips between two ranks.
#include <orrery/orrery.hpp>

using namespace orrery;

int main() {
  const Job job = Job::join().value();
  const Group world = job.world();
  const Rank other{1 - world.rank().value};
  for (int round = 0, heard = 0; round < 1000; ++round) {
    Request both[] = {world.receive(other, Tag{1}, std::span{&heard, 1}),
                      world.send(other, Tag{1}, std::span{&round, 1})};
    if (!wait_all(both)) return 1;
  }
}
