// Rank 1 leaves, and fails behind a cut. Its successor is killed, and the next one leaves for good,
// or with LIVES=1 stays. Rank 0 waits on a wildcard.
#include "../../common/stage.hpp"

int main() {
  Job job = must(Job::join());
  const Group world = job.world();
  int value = 0;
  if (world.rank().value == 0) {
    must(world.barrier());
    Request wildcard = world.receive(any_source, Tag{1}, bytes(value));
    await("healed");
    const auto received = wildcard.wait(12s);
    catch_up(job, 0.5, true);
    const bool waits = !received && received.error().cause == Cause::timed_out;
    say(waits ? "broken: 12 s after the heal, the wildcard still waits (%s)"
              : "held: the wildcard gave: %s",
        outcome(received));
    set("done");
  } else if (!job.restarted()) {
    must(world.barrier());
    must(job.leave());
    set("left");
    await("cut");
    _exit(1);
  } else if (!is_set("died")) {
    set("died");
    raise(SIGKILL);
  } else {
    std::ofstream{path_of("agent")} << agent_of(job);
    if (!std::getenv("LIVES")) std::ignore = job.leave();
    set("settled");
    await("done");
  }
}
