// Rank 1 sends a message, which succeeds. Behind a cut it then leaves and is restarted 300 times.
// The cut heals, and rank 0 acknowledges every event and receives.
#include "../../common/stage.hpp"

int main(int count, char**) {
  const int leaves = count > 1 ? 60 : 300;
  Job job = must(Job::join());
  const Group world = job.world();
  int value = 42;
  if (world.rank().value == 1) {
    int start = 0;
    while (is_set("start" + std::to_string(start))) ++start;
    set("start" + std::to_string(start));
    if (start == 0) {
      must(world.send(Rank{0}, Tag{1}, bytes(value)).wait());
      set("sent");
      await("cut");
    }
    if (start < leaves) return 1;
    set("restarted");
    await("done");
    return 0;
  }
  await("healed");
  catch_up(job, 3, true);
  value = 0;
  const auto received = world.receive(Rank{1}, Tag{1}, bytes(value)).wait(5s);
  say("%s: after %d missed leaves, the receive of the first leaver's message gave %s",
      value == 42 ? "held" : "broken", leaves, outcome(received));
  set("done");
}
