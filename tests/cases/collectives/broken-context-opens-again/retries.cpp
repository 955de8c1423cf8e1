// Rank 2 is killed and restarted. Rank 0 hasn't acknowledged that yet, and tries a barrier in the
// contexts 1 to TRIES, where it fails at once. The others have acknowledged it, and come to the
// barrier in context 1 a little later. It has failed at rank 0, so it must fail for them.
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
  const unsigned tries = std::atoi(arguments[1]);
  const Job job = Job::join().value();
  const Group world = job.world();
  const int self = world.rank().value;
  if (!job.restarted()) {
    if (!world.barrier()) return 2;
    std::this_thread::sleep_for(200ms);
    if (self == 2) raise(SIGKILL);
  }

  if (self == 0) {
    std::this_thread::sleep_for(1s);
    const auto start = std::chrono::steady_clock::now();
    unsigned failures = 0;
    for (unsigned context = 1; context <= tries; ++context)
      failures += !world.with_context(Context{context}).value().barrier();
    std::printf("rank 0: %u barriers failed in %ld ms\n", failures,
                (std::chrono::steady_clock::now() - start) / 1ms);
    (void)world.receive(Rank{1}, Tag{1}, {}).wait();
    return 0;
  }
  while (const auto event = job.next_event(3s)) job.acknowledge(*event);
  std::printf("rank %d enters the barrier\n", self);
  const auto done = world.with_context(Context{1}).value().barrier();
  std::printf("rank %d left the barrier: %s\n", self, done ? "success" : name(done.error().cause));
}
