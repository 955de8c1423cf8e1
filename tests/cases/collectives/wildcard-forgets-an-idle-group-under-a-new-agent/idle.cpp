// Rank 0 has the world and the pair {0, 1} in context 0, and receives through the pair.
#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join().value();
  const Group world = job.world();
  const int rank = world.rank().value;
  if (!world.barrier()) return 2;
  const auto start = Clock::now();
  const auto follow_events_until = [&](auto time) {
    while (Clock::now() < start + time)
      if (const auto event = job.next_event(10ms)) job.acknowledge(*event);
  };
  if (rank == 1) return follow_events_until(12s), 0;
  if (rank == 2) follow_events_until(4s), raise(SIGKILL);
  const Rank both[] = {{0}, {1}};
  const Group pair = world.subgroup(Context{0}, both).value();
  std::this_thread::sleep_for(200ms);
  if (!std::getenv("CONTROL")) kill(job.statistics()->agent_process, SIGKILL);
  follow_events_until(3s);
  const auto got = pair.receive(any_source, any_tag, {}).wait(8s);
  std::printf("outcome %s\n", got ? "success" : name(got.error().cause));
  while (const auto event = job.next_event())
    std::printf("event %d about rank %d\n", int(event->change), event->rank.value);
}
