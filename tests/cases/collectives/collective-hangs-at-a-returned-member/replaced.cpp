// Rank 1's agent is replaced. Rank 0 acknowledges that and enters a barrier in a fresh context.
// Rank 1 has been computing, and enters that barrier before it has looked at its events.
#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

int main() {
  const Job job = Job::join().value();
  const Group world = job.world();
  const int self = world.rank().value;
  (void)world.barrier();
  if (self == 1) usleep(200'000), kill(job.statistics().value().agent_process, SIGKILL), sleep(2);
  for (bool back = self == 1; !back;) {
    const PeerEvent event = job.next_event(forever).value();
    job.acknowledge(event), back = event.change != PeerChange::lost;
  }
  if (self == 0)
    std::thread([] {
      sleep(8), std::puts("rank 0: still in its barrier after 8 s"), std::fflush(stdout), _exit(0);
    }).detach();
  const auto met = world.with_context(Context{5}).value().barrier();
  std::printf("rank %d: ended, %s\n", self, met ? "ok" : name(met.error().cause));
  std::fflush(stdout);
  for (int round = 0; self == 1 && round < 130; ++round) {
    while (const auto event = job.next_event(100ms)) job.acknowledge(*event);
  }
}
