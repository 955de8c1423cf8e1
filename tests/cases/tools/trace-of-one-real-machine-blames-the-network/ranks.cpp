// Two ranks and six steps. In the fourth, rank 1 computes for 0.6 s before it sends its 8 bytes.
#include <unistd.h>

#include <orrery/orrery.hpp>

int main() {
  auto job = orrery::Job::join().value();
  const orrery::Group world = job.world();
  const orrery::Rank other{1 - world.rank().value};
  job.mark_step();
  for (long step = 1, heard = 0; step <= 6; ++step) {
    usleep(step == 4 && world.rank().value == 1 ? 600'000 : 10'000);
    orrery::Request receive = world.receive(other, orrery::Tag{7}, std::span(&heard, 1));
    if (!world.send(other, orrery::Tag{7}, std::span(&step, 1)).wait() || !receive.wait()) return 1;
    job.mark_step();
  }
}
