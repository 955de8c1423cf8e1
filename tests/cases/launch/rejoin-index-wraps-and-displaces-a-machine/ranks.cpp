// Rank 0 prints its events. The others only stay.
#include <cstdio>
#include <orrery/orrery.hpp>

using namespace orrery;
using namespace std::chrono_literals;

int main() {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  const Job job = Job::join().value();
  const int self = job.world().rank().value;
  if (!job.restarted() && !job.world().barrier()) return 2;
  std::printf("joined as rank %d\n", self);
  while (const auto event = job.next_event(20s)) {
    if (self == 0)
      std::printf("event: rank %d %s\n", event->rank.value,
                  event->change == PeerChange::lost ? "is lost" : "is back");
  }
}
