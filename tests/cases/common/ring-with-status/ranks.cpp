// 100 rounds of a ring, which all succeed. The argument is the exit status.
#include <cstdlib>
#include <orrery/orrery.hpp>

int main(int, char** argv) {
  const orrery::Job job = orrery::Job::join().value();
  const orrery::Group world = job.world();
  const int self = world.rank().value;
  for (int round = 0, heard = 0; round < 100; ++round) {
    orrery::Request requests[] = {
        world.send(orrery::Rank{(self + 1) % world.size()}, orrery::Tag{7}, std::span{&self, 1}),
        world.receive(orrery::any_source, orrery::Tag{7}, std::span{&heard, 1})};
    if (!orrery::wait_all(requests)) return 9;
  }
  return std::atoi(argv[1]);
}
