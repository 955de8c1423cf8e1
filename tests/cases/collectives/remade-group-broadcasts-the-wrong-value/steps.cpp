// Rank 0 broadcasts the number of each step, in a group that both ranks make when they need it.
// Rank 1 is a step behind when the fault comes. Both acknowledge every event.
#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <string>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string fault = arguments[1];
  Job job = Job::join().value();
  const Group world = job.world();
  const int rank = world.rank().value;
  const auto step = [&](int number) {
    int value = rank == 0 ? number : -1;
    const auto done = world.with_context(Context{5})->broadcast(Rank{0}, {&value, sizeof value});
    if (!done) {
      std::printf("rank %d step %d failed: %s\n", rank, number, name(done.error().cause));
    } else {
      std::printf("rank %d step %d succeeded with %d%s\n", rank, number, value,
                  value == number ? "" : " WRONG");
    }
  };
  const auto follow_events = [&](auto time) {
    for (auto end = std::chrono::steady_clock::now() + time;
         std::chrono::steady_clock::now() < end;) {
      const auto event = job.next_event(10ms);
      if (!event) continue;
      std::printf("rank %d: event %d about rank %d\n", rank, int(event->change), event->rank.value);
      job.acknowledge(*event);
    }
  };
  if (job.restarted()) {
    follow_events(1s);
    step(1);  // A successor starts over.
  } else if (rank == 0) {
    step(1), step(2);
    world.send(Rank{1}, Tag{1}, {}).wait().value();
    follow_events(3s);
    step(3), step(4);
    follow_events(1s);
  } else {
    step(1);
    world.receive(Rank{0}, Tag{1}, {}).wait().value();
    std::this_thread::sleep_for(200ms);
    if (fault == "agent") kill(job.statistics()->agent_process, SIGKILL);
    if (fault == "rank") raise(SIGKILL);
    follow_events(2s);
    step(2), step(3);
  }
  std::this_thread::sleep_for(2s);
}
