// Rank 0 broadcasts in context 1, and is killed. Its successor broadcasts there again.
#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join().value();
  const Group group = job.world().with_context(Context{1}).value();
  int value = 1;
  const auto broadcast = [&] { return group.broadcast(Rank{0}, std::span{&value, 1}); };
  if (job.restarted()) {
    if (std::getenv("CONTROL")) std::this_thread::sleep_for(300ms);
    int successes = 0;
    while (successes < 100 && broadcast()) ++successes;
    std::printf("successor: %d broadcasts succeeded\n", successes);
    return 0;
  }
  if (!broadcast() || !group.barrier()) return 2;
  if (group.rank() == Rank{0}) {
    usleep(150'000 + getpid() * 7919 % 125 * 1000);
    raise(SIGKILL);
  }
  while (const auto event = job.next_event(1s)) job.acknowledge(*event);
  std::printf("survivor: its broadcast %s\n", broadcast() ? "succeeded" : "failed");
}
