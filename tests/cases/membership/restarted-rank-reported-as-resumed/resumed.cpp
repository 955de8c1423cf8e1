// Two ranks share a machine. While rank 0 computes, rank 1 is killed and restarted, and then the
// agent is killed and replaced. Rank 0 reads its events afterwards.
#include "../../common/stage.hpp"

int main(int count, char**) {
  const bool control = count > 1;
  Job job = must(Job::join());
  const Group world = job.world();
  pid_t process = getpid();
  if (world.rank().value == 1) {
    if (!job.restarted()) {
      must(world.send(Rank{0}, Tag{1}, bytes(process)).wait());
      await("talked");
      raise(SIGKILL);
    }
    set("restarted");
    while (!is_set("done")) {
      catch_up(job, 0.1);
      static_cast<void>(world.send(Rank{0}, Tag{1}, bytes(process)).wait());
    }
    return 0;
  }
  const pid_t agent = agent_of(job);
  pid_t first = 0, second = 0;
  const Incarnation known = must(world.receive(Rank{1}, Tag{1}, bytes(first)).wait()).incarnation;
  set("talked");
  await("restarted");
  if (!control) kill(agent, SIGKILL);
  sleep_for(2s);
  bool told = false;
  while (const auto event = job.next_event(200ms)) {
    if (event->rank.value == 1) {
      say("event: rank 1 %s (%s), %s incarnation", name_of(event->change), name(event->cause),
          event->incarnation == known ? "the known" : "another");
      told |= event->change == PeerChange::restarted;
    }
    job.acknowledge(*event);
  }
  must(world.receive(Rank{1}, Tag{1}, bytes(second)).wait(5s));
  say("%s: rank 1 was process %d and is now process %d, and rank 0 was %s",
      told ? "held" : "broken", first, second,
      told ? "told of the restart" : "told that it had resumed");
  set("done");
}
