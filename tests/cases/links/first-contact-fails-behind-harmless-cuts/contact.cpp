// Two ranks that have not talked yet each send the other a message.
#include "../../common/stage.hpp"

int main() {
  Job job = must(Job::join());
  const Group world = job.world();
  const int self = world.rank().value;
  int value = 0;
  sleep_for(1s);
  set("ready" + std::to_string(self));
  await("go");
  const double start = now();
  const auto sent = world.send(Rank{1 - self}, Tag{1}, bytes(value)).wait(20s);
  if (self == 1) return await("done"), 0;
  say("%s: after %.1f s the send gave: %s", sent ? "held" : "broken", now() - start,
      sent ? "success" : sent.error().message().c_str());
  set("done");
}
