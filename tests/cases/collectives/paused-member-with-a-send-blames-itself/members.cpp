// Once machine 2 is cut off, rank 1 sends rank 2 a message and enters a barrier. The others compute
// for 6 s first.
#include "../../common/stage.hpp"

int main() {
  Job job = must(Job::join());
  const Group world = job.world();
  const int rank = world.rank().value;
  must(world.barrier());
  say("ready %d %d %d", rank, getpid(), int(agent_of(job)));
  await("cut");
  int value = 0;
  Request send;
  if (rank == 1 && !std::getenv("CONTROL")) send = world.send(Rank{2}, Tag{1}, bytes(value));
  if (rank != 1) sleep_for(6s);
  const Result<> done = world.barrier();
  if (rank == 2 || done) return 0;
  say("rank %d: %s%s", rank, done.error().message().c_str(),
      done.error().peer.value != 2 ? " WRONG" : "");
  while (const auto event = job.next_event(1500ms))
    say("rank %d: event about rank %d (%s)", rank, event->rank.value, name(event->cause));
  say("done");
  sleep_for(10s);
}
