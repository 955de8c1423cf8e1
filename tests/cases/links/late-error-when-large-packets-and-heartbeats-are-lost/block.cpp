// Rank 0 sends 16 MB to rank 1 over a path that has begun to drop large packets.
#include "../../common/stage.hpp"

int main() {
  Job job = must(Job::join());
  const Group world = job.world();
  std::vector<char> block(16 << 20, 1);
  must(world.barrier());
  set("ready");
  await("faulty");
  const double start = now();
  if (world.rank().value == 1) {
    static_cast<void>(world.receive(Rank{0}, Tag{1}, std::span{block}).wait(40s));
    await("done");
    return 0;
  }
  const auto sent = world.send(Rank{1}, Tag{1}, std::span{block}).wait(40s);
  const double took = now() - start;
  say("%s: after %.1f s the send gave: %s", took > 5 ? "broken" : "held", took,
      sent ? "success" : sent.error().message().c_str());
  set("done");
}
