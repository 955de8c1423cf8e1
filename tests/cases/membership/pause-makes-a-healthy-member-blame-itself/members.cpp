// Steps of 50 ms with a barrier each, until one fails. Rank 0's step is long when the fault comes.
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>

using namespace orrery;
using namespace std::chrono_literals;

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join().value();
  const int rank = job.world().rank().value;
  Result<> done = job.world().barrier();
  std::printf("ready %d %d %d\n", rank, getpid(), int(job.statistics()->agent_process));
  for (int step = 0; done; ++step) {
    usleep(rank == 0 && step == 10 ? 6'000'000 : 50'000);
    done = job.world().barrier();
  }
  if (rank == 2) return 0;
  std::printf("rank %d: %s%s\n", rank, done.error().message().c_str(),
              done.error().peer.value != 2 ? " WRONG" : "");
  while (const auto event = job.next_event(1500ms))
    std::printf("rank %d: event about rank %d (%s)\n", rank, event->rank.value, name(event->cause));
  std::puts("done");
}
