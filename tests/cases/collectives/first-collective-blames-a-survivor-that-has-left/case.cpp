// usage: case leave|stay [PAUSED]
// Rank 2 leaves at once, so the others' first allreduce fails. Each prints whom its error names,
// and leaves. The rank PAUSED stops its agent for the first second.
#include <signal.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

int main(int count, char** arguments) {
  Job job = Job::join().value();
  const int rank = job.world().rank().value;
  if (rank == 2) return 0;
  if (count > 2 && rank == std::atoi(arguments[2])) {
    const pid_t agent = job.statistics()->agent_process;
    kill(agent, SIGSTOP);
    std::this_thread::sleep_for(1s);
    kill(agent, SIGCONT);
  }
  long value = 1;
  const auto done = job.world().allreduce(std::span{&value, 1}, Reduction::sum);
  if (done) return 1;
  std::printf("%d: %s\n", done.error().peer.value, done.error().message().c_str());
  if (std::string(arguments[1]) == "stay") std::this_thread::sleep_for(1500ms);
  const auto called_at = std::chrono::steady_clock::now();
  std::ignore = job.leave();
  if (std::chrono::steady_clock::now() - called_at >= 250ms) std::printf("slow %d\n", rank);
}
