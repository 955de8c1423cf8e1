// Rank 1 sends a message, which succeeds, and computes. Meanwhile its agent is killed and replaced.
// It then flushes and leaves. Rank 0 acknowledges every event, gives up nothing, and receives late.
#include "../../common/stage.hpp"

int main(int count, char**) {
  const bool control = count > 1;
  Job job = must(Job::join());
  const Group world = job.world();
  int value = 42;
  if (world.rank().value == 1) {
    const pid_t agent = agent_of(job);
    must(world.send(Rank{0}, Tag{1}, bytes(value)).wait());
    if (!control) kill(agent, SIGKILL);
    sleep_for(2s);
    const auto flushed = job.flush();
    const auto left = job.leave();
    say("rank 1: send success, flush %s, leave %s", outcome(flushed), outcome(left));
    if (flushed && left) set("confirmed");
    set("left");
    return 0;
  }
  while (!is_set("left")) catch_up(job, 0.1, true);
  catch_up(job, 0.3, true);
  value = 0;
  const auto received = world.receive(Rank{1}, Tag{1}, bytes(value)).wait(6s);
  say("%s: the sender's leave %s, and the receive of its message gave %s",
      is_set("confirmed") && value != 42 ? "broken" : "held",
      is_set("confirmed") ? "succeeded" : "failed", outcome(received));
}
