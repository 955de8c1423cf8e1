// Rank 0 posts many reads of 1 MB from rank 1, which then leaves, or with CONTROL=1 is killed.
#include "../../common/stage.hpp"

int main(int, char** arguments) {
  Job job = must(Job::join());
  const Group world = job.world();
  std::vector<char> memory(1'000'000, 1);
  const Region region = must(job.expose(std::span{memory}, Access::read));
  Key key = region.key();
  must(world.broadcast(Rank{1}, bytes(key)));
  if (world.rank() == Rank{1}) {
    await("posted");
    if (std::getenv("CONTROL")) raise(SIGKILL);
    must(job.leave());
    return 0;
  }
  std::vector<Request> reads;
  for (int left = std::atoi(arguments[1]); left > 0; --left)
    reads.push_back(world.read({Rank{1}, key}, std::span{memory}));
  must(job.statistics());  // The agent has taken them all.
  set("posted");
  const double start = now();
  const auto ended = wait_all(reads, 20s);
  const double time = now() - start;
  say("%s: %s reads gave %s after %.1f s", time < 5 ? "held" : "broken", arguments[1],
      outcome(ended), time);
  _exit(0);
}
