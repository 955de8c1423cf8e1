// Rank 0 opens and closes COUNT endpoints, one at a time. Rank 1, on the same machine, is then
// killed and restarted.
#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  const int count = std::atoi(arguments[1]);
  const Job job = Job::join().value();
  const Group world = job.world();
  if (world.rank().value == 1) {
    if (job.restarted()) return !world.send(Rank{0}, Tag{2}, {}).wait(10s);
    world.receive(Rank{0}, Tag{1}, {}).wait().value();
    raise(SIGKILL);
  }

  int opened = 0;
  if (job.restarted()) return 0;
  for (alarm(10); opened < count && Endpoint::open(); alarm(10)) ++opened;
  alarm(0);
  std::this_thread::sleep_for(1s);
  const auto last = Endpoint::open();
  std::printf("verdict: after %d were opened and closed, the next %s\n", opened,
              last ? "opens" : ("fails: " + last.error().message()).c_str());

  (void)world.send(Rank{1}, Tag{1}, {}).wait();
  while (const auto event = job.next_event(2s)) job.acknowledge(*event);
  std::printf("a restarted rank %s\n",
              world.receive(Rank{1}, Tag{2}, {}).wait(5s) ? "is heard" : "is not heard");
}
