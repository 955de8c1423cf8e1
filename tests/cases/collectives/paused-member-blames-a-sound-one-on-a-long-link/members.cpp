// All ranks repeat a barrier, and print whom its error names.
#include "../../common/stage.hpp"

int main() {
  Job job = must(Job::join());
  const Group world = job.world();
  const int rank = world.rank().value;
  must(world.barrier());
  say("ready %d %d %d", rank, getpid(), int(agent_of(job)));
  Result<> done;
  while ((done = world.barrier())) sleep_for(20ms);
  say("rank %d names %d: %s", rank, done.error().peer.value, done.error().message().c_str());
  await("never");
}
