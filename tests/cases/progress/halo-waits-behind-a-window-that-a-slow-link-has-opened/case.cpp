// Rank 0 posts many writes to rank 1, and then sends it a halo every half second for 10 s.
#include <algorithm>

#include "../../common/stage.hpp"

int main(int count, char** arguments) {
  Job job = must(Job::join());
  const Group world = job.world();
  std::vector<char> memory(std::atoi(arguments[1]));
  const Region region = must(job.expose(std::span{memory}, Access::read_write));
  Key key = region.key();
  Key keys[2];
  must(world.allgather(bytes(key), bytes(keys)));
  sleep_for(100ms);
  // On a busy host a ping can be slow, and an idle link is then taken for a long one until it has
  // shown a quick round trip.
  for (int trip = 0; count < 3 && trip < 200; ++trip) must(world.barrier());
  constexpr int halos = 20;
  double sent_at[halos];
  std::vector<Request> requests;
  if (world.rank().value == 0) {
    for (int left = 200; left > 0; --left)
      requests.push_back(world.write({Rank{1}, keys[1]}, std::span{memory}));
    for (double& time : sent_at) {
      sleep_for(500ms);
      time = now();
      requests.push_back(world.send(Rank{1}, Tag{1}, bytes(time)));
    }
    await("done");
    _exit(0);
  }
  for (double& time : sent_at) requests.push_back(world.receive(Rank{0}, Tag{1}, bytes(time)));
  double worst = 0;
  for (int halo = 0; halo < halos; ++halo) {
    must(requests[halo].wait(40s));
    worst = std::max(worst, now() - sent_at[halo]);
  }
  // The contract's bound is far lower. This allows for some frames ahead of the halo.
  say("%s: the slowest halo took %.2f s", worst > 2.5 ? "broken" : "held", worst);
  set("done");
  _exit(0);
}
