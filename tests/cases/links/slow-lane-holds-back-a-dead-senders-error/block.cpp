// Rank 1 receives 16 MB from rank 0. Rank 0 gives itself a signal after 2 s.
#include "../../common/stage.hpp"

int main(int, char** arguments) {
  Job job = must(Job::join());
  const Group world = job.world();
  const bool sends = world.rank().value == 0;
  std::vector<char> block(16 << 20, 1);
  const auto transfer = [&] {
    return sends ? world.send(Rank{1}, Tag{1}, std::span{block})
                 : world.receive(Rank{0}, Tag{1}, std::span{block});
  };
  if (!std::getenv("COLD")) must(transfer().wait());
  must(world.barrier());
  set("ready");
  await("shaped");
  Request request = transfer();
  if (sends) {
    sleep_for(2s);
    set("fault");
    return raise(std::atoi(arguments[1]));
  }
  await("fault");
  const double start = now();
  const auto received = request.wait(60s);
  const double took = now() - start;
  say("%s: %.1f s after the signal, the receive gave: %s", took > 5 ? "broken" : "held", took,
      outcome(received));
  set("done");
  _exit(0);
}
