// In each step, rank 0 sends 40 messages of 80 KB and waits for them. Rank 1 receives them only
// once it has been told that they are there. They take 3.2 MB of its budget of 8 MB. halos PAUSE_MS
// GAP_US: rank 1's agent is paused for that long as each step begins, and the sends are that far
// apart.
#include <signal.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** argv) {
  const std::chrono::milliseconds pause{std::atoi(argv[1])};
  const std::chrono::microseconds gap{std::atoi(argv[2])};
  constexpr int count = 40, steps = 2;
  constexpr Tag data{1}, word{2};
  Job job = Job::join().value();
  const Group world = job.world();
  const auto agent = static_cast<pid_t>(job.statistics().value().agent_process);
  std::vector<char> halo(80 << 10);
  long stuck = 0;
  for (int step = 0; step < steps && stuck == 0; ++step) {
    world.barrier().value();
    if (world.rank() == Rank{0}) {
      std::this_thread::sleep_for(20ms);
      std::vector<Request> sends;
      for (int i = 0; i < count; ++i) {
        sends.push_back(world.send(Rank{1}, data, std::span{halo}));
        std::this_thread::sleep_for(gap);
      }
      if (const auto done = wait_all(sends, 5s); !done && done.error().cause != Cause::timed_out)
        return 2;
      stuck = std::ranges::count_if(sends, [](Request& send) { return !send.test(); });
      world.send(Rank{1}, word, {&stuck, sizeof stuck}).wait().value();
      wait_all(sends).value();
    } else {
      if (pause > 0ms && agent > 1) {
        std::this_thread::sleep_for(10ms);
        kill(agent, SIGSTOP);
        std::this_thread::sleep_for(pause);
        kill(agent, SIGCONT);
      }
      world.receive(Rank{0}, word, {&stuck, sizeof stuck}).wait().value();
      if (stuck > 0 || step == steps - 1) {
        std::printf(
            "%ld of %d sends were unfinished after 5 s in step %d, with %lu KB at their receiver\n",
            stuck, count, step, job.statistics().value().unexpected_bytes >> 10);
      }
      for (int i = 0; i < count; ++i) world.receive(Rank{0}, data, std::span{halo}).wait().value();
    }
  }
}
