// Rank 0 is paused for 0.8 s in a barrier. Rank 1 finishes that barrier, begins a leave that waits
// for a buffer-only send, and is killed in it. Rank 0 then waits in a wildcard receive.
#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main(int count, char**) {
  const bool pauses = count == 1;
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join().value();
  const Group world = job.world();
  pid_t first = getpid();
  world.broadcast(Rank{0}, {&first, sizeof first}).value();
  for (int round = 0; round < 200; ++round) world.barrier().value();  // The group gets a segment.

  if (world.rank() == Rank{1}) {
    std::this_thread::sleep_for(700ms);
    if (pauses) kill(first, SIGSTOP);
    std::this_thread::sleep_for(100ms);
    world.barrier().value();
    // This stays unreceived, so only a peer that takes this rank for no leaver hears of its death.
    world.send(Rank{0}, Tag{8}, {}).wait().value();
    std::vector<char> block(1 << 20);
    world.send_buffered(Rank{0}, Tag{9}, std::span{block}).value();
    std::jthread faults([&] {
      std::this_thread::sleep_for(700ms);
      kill(first, SIGCONT);
      std::this_thread::sleep_for(1s);
      raise(SIGKILL);
    });
    (void)job.leave();
    return 0;
  }
  world.barrier().value();
  std::puts("the barrier succeeded");
  long word = 0;
  const auto outcome = world.receive(any_source, Tag{1}, {&word, sizeof word}).wait(12s);
  std::printf("the wildcard: %s, %s\n", outcome ? "success" : name(outcome.error().cause),
              job.next_event() ? "with an event" : "with no event");
}
