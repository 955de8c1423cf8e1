// Rank 0 is at its cap. Ranks 2 and 3 share the other machine. Rank 2 sends tag 4 and is stopped.
// Rank 3 sends tag 5 and then tag 6. A wildcard for tags 4 to 7 must never get 6 before 5.
#include "../../common/stage.hpp"

int main(int, char** arguments) {
  Job job = must(Job::join());
  const Group world = job.world();
  const int rank = world.rank().value;
  const std::string control = arguments[1];
  std::vector<Request> sends;
  if (rank == 2) {
    for (int count = 0; count < 100; ++count) sends.push_back(world.send(Rank{0}, Tag{100}, {}));
    sleep_for(500ms);
    sends.push_back(world.send(Rank{0}, Tag{4}, {}));
    sleep_for(100ms);
    set("first");
    await("fault");
    if (control != "no-stop") {
      if (fork() == 0) {
        await("done");
        kill(getppid(), SIGCONT);
        _exit(0);
      }
      raise(SIGSTOP);
    }
  } else if (rank == 3) {
    await("first");
    sends.push_back(world.send(Rank{0}, Tag{5}, {}));
    sends.push_back(world.send(Rank{0}, Tag{6}, {}));
    sleep_for(100ms);
    set("fault");
  } else if (rank == 0) {
    await("blocked");
    const double start = now();
    const TagFilter wide(Tag{4}, 3);
    // In the control "unlike", the first of these leaves no search to inherit.
    Request first =
        world.receive(any_source, control == "unlike" ? TagFilter(Tag{4}, 11) : wide, {});
    Request second = world.receive(Rank{3}, Tag{6}, {});
    sleep_for(100ms);
    first.cancel();
    second.cancel();
    if (first.wait() || second.wait()) say("cannot: the stream was not blocked");
    while (true) {
      const auto got = world.receive(any_source, wide, {}).wait(10s);
      say("%.2f s: %s, tag %d", now() - start, outcome(got), got ? int(got->tag.value) : -1);
      if (got && got->peer.value == 3) {
        if (got->tag.value == 5) say("held: rank 3's first message came first");
        if (got->tag.value == 6) {
          const auto next = world.receive(Rank{3}, wide, {}).wait(5s);
          say("broken: rank 3's second message came first, and then tag %d",
              next ? int(next->tag.value) : -1);
        }
        break;
      }
      if (!got && got.error().cause != Cause::peer_stopped) {
        say("cannot: a receive gave %s", outcome(got));
        break;
      }
      if (!got) catch_up(job, 0.01);
    }
    set("done");
  }
  await("done");
  sleep_for(100ms);
  _exit(0);
}
