// Rank 0 is out of memory for two seconds, in which it makes no call. Meanwhile its neighbour sends
// it empty messages, each in a new context. Rank 0 lifts its limit, and then receives them.
#include <sys/resource.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>

#include "../../empty_heap.hpp"

using namespace orrery;
using namespace std::chrono_literals;

int main() {
  std::setvbuf(stdout, nullptr, _IONBF, 0);
  constexpr std::uint32_t messages = 30'000;
  const bool control = std::getenv("CONTROL") != nullptr;
  const rlimit data{128 << 20, RLIM_INFINITY};
  setrlimit(RLIMIT_DATA, &data);
  const Job job = Job::join().value();
  const Group world = job.world();
  const auto group_of = [&](std::uint32_t message) {
    return world.with_context({control ? 1 : message + 1}).value();
  };
  // Earlier traffic lets the pair's ring grow.
  static char bytes[8192];
  for (int round = 0; round < 20'000; ++round) {
    if (world.rank() == Rank{1}) world.send(Rank{0}, Tag{2}, std::span{bytes}).wait().value();
    if (world.rank() == Rank{0}) world.receive(Rank{1}, Tag{2}, std::span{bytes}).wait().value();
    if (round % 100 == 99) world.barrier().value();
  }

  std::uint32_t count = 0;
  if (world.rank() == Rank{1}) {
    std::this_thread::sleep_for(500ms);
    while (count < messages && group_of(count).send(Rank{0}, Tag{1}, {}).wait(10s)) {
      if (++count % 4000 == 0) std::this_thread::sleep_for(100ms);
    }
    std::printf("sent %u\n", count);
    std::ignore = world.receive(Rank{0}, Tag{3}, {}).wait(10s);
    return 0;
  }

  use_up_memory();
  std::this_thread::sleep_for(2s);
  set_limit(RLIM_INFINITY);
  while (const auto event = job.next_event(1s)) {
    if (event->change == PeerChange::lost) std::printf("lost %s\n", name(event->cause));
    job.acknowledge(*event);
  }
  while (count < messages && group_of(count).receive(Rank{1}, Tag{1}, {}).wait(2s)) ++count;
  std::printf("received %u\n", count);
  std::ignore = world.send(Rank{1}, Tag{3}, {}).wait(2s);
}
