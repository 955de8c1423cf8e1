// usage: case PAUSED FURTHER
// Rank 2 leaves at once, so the others' first allreduce fails. Each prints whom its error names,
// breaks FURTHER other groups, and leaves. The rank PAUSED stops its agent for the first second.
#include <signal.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

int main(int /*count*/, char** arguments) {
  Job job = Job::join().value();
  const Group world = job.world();
  if (world.rank() == Rank{2}) return 0;
  if (world.rank().value == std::atoi(arguments[1])) {
    const pid_t agent = job.statistics()->agent_process;
    kill(agent, SIGSTOP);
    std::this_thread::sleep_for(1s);
    kill(agent, SIGCONT);
  }
  long value = 1;
  const auto done = world.allreduce(std::span{&value, 1}, Reduction::sum);
  if (done) return 1;
  std::printf("%d: %s\n", done.error().peer.value, done.error().message().c_str());
  const std::array pair{world.rank(), Rank{2}};
  for (std::uint32_t context = std::atoi(arguments[2]); context > 0; --context)
    std::ignore = world.subgroup(Context{context}, pair).value().start_barrier();
  std::ignore = job.leave();
}
