// Rank 1 fails by returning 1 from main, which is a clean leave, and is restarted. The successor
// sends its result. Rank 0 waits on a wildcard, and looks at its events whenever that fails.
#include "../../common/stage.hpp"

int main(int count, char**) {
  const bool control = count > 1;  // The first process is killed instead.
  Job job = must(Job::join());
  const Group world = job.world();
  int value = 42;
  if (world.rank().value == 1) {
    if (!job.restarted()) {
      await("waiting");
      if (control) raise(SIGKILL);
      return 1;
    }
    say("the successor's send: %s", outcome(world.send(Rank{0}, Tag{1}, bytes(value)).wait(6s)));
    await("done");
    return 0;
  }
  set("waiting");
  for (;;) {
    const auto received = world.receive(any_source, Tag{1}, bytes(value)).wait(15s);
    if (received || received.error().cause == Cause::timed_out) {
      say(received ? "held: the successor's message arrived"
                   : "broken: the wildcard neither matched nor failed in %d s, though the message "
                     "had been sent",
          15);
      break;
    }
    catch_up(job, 1, true);
  }
  set("done");
}
