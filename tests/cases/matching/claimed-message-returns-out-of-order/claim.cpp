// Rank 1 sends the messages 1 and 2 with one tag. Rank 0 claims the first and receives the second.
// Rank 1 is then silent for a while and resumes. Nothing is left that a receive may get.
#include <signal.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  const int silence_ms = std::atoi(arguments[1]);
  const Job job = Job::join().value();
  const Group world = job.world();
  const auto acknowledge_all = [&](Timeout quiet) {
    while (const auto event = job.next_event(quiet)) job.acknowledge(*event);
  };

  if (world.rank().value == 1) {
    for (const int value : {1, 2}) world.send(Rank{0}, Tag{7}, std::span{&value, 1}).wait().value();
    const int process = getpid();
    world.send(Rank{0}, Tag{8}, std::span{&process, 1}).wait().value();
    for (int round = 0; round < 100; ++round) acknowledge_all(100ms);
    return 0;
  }

  int process = 0, second = 0, stray = 0, claimed = 0;
  world.receive(Rank{1}, Tag{8}, std::span{&process, 1}).wait().value();
  Claim claim = world.claim(Rank{1}, Tag{7}, 1s).value();
  world.receive(Rank{1}, Tag{7}, std::span{&second, 1}).wait().value();

  usleep(100'000);
  kill(process, SIGSTOP);
  usleep(silence_ms * 1000);
  kill(process, SIGCONT);
  acknowledge_all(1s);

  const bool strayed = world.receive(Rank{1}, Tag{7}, std::span{&stray, 1}).wait(500ms).has_value();
  const auto own = std::move(claim).receive(std::span{&claimed, 1}).wait(1s);
  std::printf("claimed 1, received %d; the next receive got %d; the claim got %d (%s)\n", second,
              stray, claimed, own ? "ok" : name(own.error().cause));
  std::puts(strayed               ? "verdict: strayed"
            : own && claimed == 1 ? "verdict: right"
                                  : "verdict: lost");
}
