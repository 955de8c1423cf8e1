// Rank 1 is stopped, and its machine's agent is killed and replaced. Rank 0 acknowledges what it
// is told, and then deals with rank 1, which has not run since.
#include "../../common/stage.hpp"

int main(int count, char**) {
  const bool control = count > 1;
  Job job = must(Job::join());
  const Group world = job.world();
  pid_t processes[2];
  if (world.rank().value == 1) {
    processes[0] = getpid();
    processes[1] = agent_of(job);
    must(world.send(Rank{0}, Tag{1}, bytes(processes)).wait());
    await("done");
    return 0;
  }
  must(world.receive(Rank{1}, Tag{1}, bytes(processes)).wait());
  sleep_for(100ms);
  kill(processes[0], SIGSTOP);
  if (!control) kill(processes[1], SIGKILL);
  catch_up(job, 8, true);

  int value = 0, other = 0;
  const auto sent = world.send(Rank{1}, Tag{2}, bytes(value)).wait(6s);
  const auto received = world.receive(Rank{1}, Tag{3}, bytes(other)).wait(15s);
  const bool hangs = !received && received.error().cause == Cause::timed_out;
  say("%s: 8 s into the stop, a send to the stopped rank gave %s, and a receive from it %s",
      sent || hangs ? "broken" : "held", outcome(sent),
      hangs ? "still waited after 15 s" : outcome(received));
  set("done");
  kill(processes[0], SIGCONT);
}
