// Rank 0 posts writes of ones to rank 1's region, and is killed. Once rank 1 has been told of that
// death and has given rank 0 up, it repairs the region with twos. Nobody alive writes it
// afterwards.
#include <algorithm>
#include <atomic>

#include "../../common/stage.hpp"

int main(int, char** arguments) {
  Job job = must(Job::join());
  const Group world = job.world();
  const int count = std::atoi(arguments[1]);
  std::vector<char> memory(std::atoi(arguments[2]), world.rank().value == 0 ? 1 : 0);
  const Region region = must(job.expose(std::span{memory}, Access::read_write));
  Key key = region.key();
  Key keys[2];
  must(world.allgather(bytes(key), bytes(keys)));
  set("ready");
  await("shaped");
  if (world.rank().value == 0) {
    std::vector<Request> writes;
    for (int left = count; left > 0; --left)
      writes.push_back(world.write({Rank{1}, keys[1]}, std::span{memory}));
    sleep_for(std::atoi(arguments[3]) * 1ms);
    set("fault");
    raise(SIGKILL);
  }
  await("fault");
  const double start = now();
  const auto event = job.next_event(10s);
  if (!event || event->change != PeerChange::lost || event->cause != Cause::peer_died) {
    say("cannot: no event told of the death");
    _exit(0);
  }
  const double told = now() - start;
  job.give_up(*event);
  int spoilt = 0;
  double last = 0;
  std::vector<char> seen(memory.size());
  for (double quiet_until = now() + 6; now() < quiet_until;) {
    std::ranges::fill(memory, 2);
    std::atomic_thread_fence(std::memory_order_seq_cst);
    sleep_for(200ms);
    must(world.read({Rank{1}, keys[1]}, std::span{seen}).wait());
    if (std::ranges::count(seen, 1) == 0) continue;
    ++spoilt;
    last = now() - start;
    quiet_until = now() + 6;
  }
  if (spoilt == 0) {
    say("held: told of the death after %.1f s, and no write of the dead rank landed later", told);
  } else {
    say("broken: told of the death after %.1f s, yet %d repairs were read back as the dead rank's "
        "bytes, the last after %.1f s",
        told, spoilt, last);
  }
  _exit(0);
}
