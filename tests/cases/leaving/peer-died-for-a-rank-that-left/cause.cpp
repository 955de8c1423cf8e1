// During a harmless cut, rank 0 posts a send, an atomic and a small read to rank 1. Rank 1 leaves,
// its process exits with 1 before the leave is answered, and it is restarted. Then the cut heals.
#include "../../common/stage.hpp"

int main(int count, char**) {
  const bool control = count > 1;  // It exits with 0, and has no successor.
  Job job = must(Job::join());
  const Group world = job.world();
  std::uint64_t cell = 0;
  Key key;
  if (world.rank().value == 1) {
    if (job.restarted()) return await("done"), 0;
    const Region region = must(job.expose(bytes(cell), Access::read_write));
    key = region.key();
    must(world.send(Rank{0}, Tag{1}, bytes(key)).wait());
    set("ready");
    await("posted");
    std::thread([&] { static_cast<void>(job.leave()); }).detach();
    sleep_for(200ms);
    _exit(control ? 0 : 1);
  }
  must(world.receive(Rank{1}, Tag{1}, bytes(key)).wait());
  await("cut");
  std::uint64_t value = 0;
  Request requests[] = {world.send(Rank{1}, Tag{2}, bytes(value)),
                        world.fetch_add({Rank{1}, key}, 1),
                        world.read({Rank{1}, key}, bytes(cell))};
  set("posted");
  int died = 0, losses = 0;
  for (Request& request : requests) {
    const auto ended = request.wait(8s);
    say("%s", ended ? "success" : ended.error().message().c_str());
    died += !ended && ended.error().cause == Cause::peer_died;
  }
  while (const auto event = job.next_event(500ms)) {
    say("event: %s (%s)", name_of(event->change), name(event->cause));
    losses += event->change == PeerChange::lost;
  }
  say("%s: %d of 3 operations failed with peer_died, and %d losses were reported",
      died > 0 && losses == 0 ? "broken" : "held", died, losses);
  set("done");
}
