// Rank 2 has no business with machine 0. It leaves, which succeeds, and its machine is switched
// off. Rank 0 waits on a wildcard for a message that rank 1 sends 8 s later.
#include "../../common/stage.hpp"

int main(int count, char**) {
  const bool control = count > 1;  // The leaver has a link to machine 0.
  Job job = must(Job::join());
  const Group world = job.world();
  int value = 0;
  if (world.rank().value == 2) {
    if (control) must(world.send(Rank{0}, Tag{9}, bytes(value)).wait());
    sleep_for(1s);
    must(job.leave());
    set("left");
  } else if (world.rank().value == 1) {
    await("off");
    sleep_for(8s);
    must(world.send(Rank{0}, Tag{1}, bytes(value)).wait());
    await("done");
  } else {
    const auto received = world.receive(any_source, Tag{1}, bytes(value)).wait(30s);
    say("%s: the wildcard gave: %s", received ? "held" : "broken",
        received ? "success" : received.error().message().c_str());
    set("done");
  }
}
