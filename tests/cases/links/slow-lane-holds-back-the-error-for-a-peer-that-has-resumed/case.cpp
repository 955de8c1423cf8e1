// Rank 1 receives 16 MB from rank 0. After 2 s the rank `argv[1]` stops for `argv[2]` ms.
#include "../../common/stage.hpp"

int main(int, char** arguments) {
  Job job = must(Job::join());
  const Group world = job.world();
  std::vector<char> block(16 << 20, 1);
  const auto transfer = [&] {
    return world.rank() == Rank{0} ? world.send(Rank{1}, Tag{1}, std::span{block})
                                   : world.receive(Rank{0}, Tag{1}, std::span{block});
  };
  must(transfer().wait());
  must(world.barrier());
  set("ready");
  await("shaped");
  Request request = transfer();
  if (world.rank().value == std::atoi(arguments[1])) {
    sleep_for(2s);
    set("fault");
    if (fork() == 0) {
      usleep(std::atoi(arguments[2]) * 1000);
      kill(getppid(), SIGCONT);
      _exit(0);
    }
    raise(SIGSTOP);
    await("done");
    _exit(0);
  }
  await("fault");
  const double start = now();
  const auto result = request.wait(60s);
  const double took = now() - start;
  const char* verdict = result ? "cannot" : took > 5 ? "broken" : "held";
  say("%s: %.1f s after the stop, the transfer gave: %s", verdict, took, outcome(result));
  set("done");
  _exit(0);
}
