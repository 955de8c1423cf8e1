// Prints its process and its agent's, and then each loss that it hears of until the file appears.
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <orrery/orrery.hpp>

using namespace std::chrono_literals;

int main(int /*count*/, char** words) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  auto job = orrery::Job::join().value();
  job.world().barrier().value();
  const auto agent = static_cast<pid_t>(job.statistics().value().agent_process);
  std::printf("ready %d %d\n", getpid(), agent);
  while (access(words[1], F_OK) != 0) {
    const auto event = job.next_event(50ms);
    if (event && event->cause != orrery::Cause::peer_left)
      std::printf("rank %d had an event about rank %d\n", job.world().rank().value,
                  event->rank.value);
  }
  return job.leave() ? 0 : 1;
}
