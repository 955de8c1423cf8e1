// A receiver's machine is paused in mid-block until the send has failed. The simulation shows a
// lent page that is read after its send has ended as a run of 0xEE.
#include <algorithm>

#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

struct Watcher final : Observer {
  void completed(Operation& operation) override {
    if (operation.kind != Operation::Kind::receive) return;
    const ByteView bytes = operation.owner->memory.bytes(operation.buffer);
    saw_late_bytes |= !std::ranges::search_n(bytes, 64, std::byte{0xEE}).empty();
  }
  bool saw_late_bytes = false;
};

int main(int count, char**) {
  const std::uint64_t length = count == 1 ? mebibyte : mebibyte - 1;
  Watcher watcher;
  int failed = 0;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    World world({.machines = 2, .seed = seed});
    world.observers.push_back(&watcher);
    world.run_for(1s);
    world.rank(1).receive(world.rank(0).id(), {.length = length});
    const Operation& send =
        world.rank(0).send(world.rank(1).id(), {.length = length, .protocol = Protocol::pull});
    world.run_for(seed * 10us);
    world.pause(1, false);
    world.run_for(5s);
    failed += send.lost_its_peer();
    world.wake(world.agent(1));
    world.run_for(5s);
  }
  if (failed == 0) return 2;
  fmt::print("{}\n", watcher.saw_late_bytes ? "broken: a failed send's buffer was read afterwards"
                                            : "held: no buffer was read after its send had failed");
}
