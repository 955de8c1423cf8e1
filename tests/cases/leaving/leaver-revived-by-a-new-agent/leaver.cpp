// Rank 1 leaves, and its process goes on with other work. Its machine's agent is then killed and
// replaced. Rank 0 acknowledges what it is told, and then deals with rank 1.
#include "../../common/stage.hpp"

int main(int count, char**) {
  const bool control = count > 1;
  Job job = must(Job::join());
  const Group world = job.world();
  pid_t agent;
  if (world.rank().value == 1) {
    agent = agent_of(job);
    must(world.send(Rank{0}, Tag{1}, bytes(agent)).wait());
    must(job.leave());
    set("left");
    await("done");
    return 0;
  }
  must(world.receive(Rank{1}, Tag{1}, bytes(agent)).wait());
  await("left");
  int value = 0, other = 0;
  say("before: send %s", outcome(world.send(Rank{1}, Tag{2}, bytes(value)).wait(6s)));
  if (!control) kill(agent, SIGKILL);
  catch_up(job, 6, true);

  const auto sent = world.send(Rank{1}, Tag{2}, bytes(value)).wait(6s);
  const auto received = world.receive(Rank{1}, Tag{3}, bytes(other)).wait(15s);
  const bool hangs = !received && received.error().cause == Cause::timed_out;
  say("%s: a send to the rank that had left gave %s, and a receive from it %s",
      sent || hangs ? "broken" : "held", outcome(sent),
      hangs ? "still waited after 15 s" : outcome(received));
  set("done");
}
