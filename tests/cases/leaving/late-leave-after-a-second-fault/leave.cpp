// Machine 1 is cut off. Rank 0 makes a buffer-only send to it, and leaves. Three seconds later
// machine 2 is cut off too.
#include "../../common/stage.hpp"

int main() {
  Job job = must(Job::join());
  const Group world = job.world();
  int value = 0;
  if (world.rank().value != 0) {
    await("done");
    return 0;
  }
  for (const int other : {1, 2}) must(world.send(Rank{other}, Tag{1}, bytes(value)).wait());
  set("ready");
  await("cut");
  must(world.send_buffered(Rank{1}, Tag{1}, bytes(value)));
  const double start = now();
  const auto left = job.leave();
  const double took = now() - start;
  say("%s: leave took %.2f s, and gave: %s", took > 5 ? "broken" : "held", took,
      left ? "success" : left.error().message().c_str());
  set("done");
}
