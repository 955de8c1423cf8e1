// Rank 0 posts many messages and is stopped. Rank 1 is told of that loss, and gives rank 0 up.
// After both have resumed, rank 0 sends one new message. That must be the next that rank 1
// receives.
#include "../../common/stage.hpp"

constexpr std::uint64_t fresh = 1'000'000'000;

int main(int, char** arguments) {
  Job job = must(Job::join());
  const Group world = job.world();
  const int count = std::atoi(arguments[1]);
  std::vector<char> buffer(4000);
  std::vector<Request> requests;
  must(world.barrier());
  if (world.rank().value == 0) {
    await("posted");
    for (int number = 0; number < count; ++number) {
      requests.push_back(
          world.send(Rank{1}, Tag{1}, std::span{buffer}, {.immediate = std::uint64_t(number)}));
    }
    sleep_for(100ms);
    if (fork() == 0) {
      sleep_for(3s);
      kill(getppid(), SIGCONT);
      _exit(0);
    }
    set("fault");
    raise(SIGSTOP);
    catch_up(job, 6);
    int confirmed = 0;
    for (Request& send : requests) confirmed += send.wait(1s) ? 1 : 0;
    say("%d sends have succeeded", confirmed);
    must(world.send(Rank{1}, Tag{1}, {}, {.immediate = fresh}).wait());
    await("done");
    _exit(0);
  }
  for (int left = count; left > 0; --left)
    requests.push_back(world.receive(Rank{0}, Tag{1}, std::span{buffer}));
  set("posted");
  await("fault");
  const double start = now();
  while (const auto event = job.next_event(15s)) {
    say("%.2f s: %s (%s)", now() - start, name_of(event->change), name(event->cause));
    if (event->change == PeerChange::lost) {
      job.give_up(*event);
      continue;
    }
    job.acknowledge(*event);
    break;
  }
  int stale = 0;
  for (std::uint64_t number = 0; number != fresh;) {
    number = must(world.receive(Rank{0}, Tag{1}, std::span{buffer}).wait(10s)).immediate;
    if (number != fresh && stale++ == 0) say("the first is number %d", int(number));
  }
  if (stale == 0) say("held: the new message came first");
  if (stale != 0)
    say("broken: %d messages from before the loss came after give_up and the return", stale);
  set("done");
  _exit(0);
}
