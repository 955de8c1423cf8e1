// The last rank reads a page of each other one. Those of the slow ranks stay away until its read of
// the remaining rank has ended, or has taken 5 s.
#include <vector>

#include "../../slow_page.hpp"

/// Three are enough as a rule, but on a busy host more threads may stand by.
constexpr int slow_ranks = 10;

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const Job job = must(Job::join());
  const Group world = job.world();
  const int self = world.rank().value;
  const std::span memory = fresh_pages(4 * page);
  const Region region = must(job.expose(memory, Access::read));
  const int pager = self < slow_ranks ? keep_away(&memory[3 * page]) : -1;
  std::vector<Remote> places;
  for (int rank = 0; rank <= slow_ranks; ++rank)
    places.push_back(place_in(world, rank, region, 3 * page));
  must(world.barrier());

  Request reads[slow_ranks + 1];
  const auto post = [&](int rank) {
    reads[rank] = world.read(places[rank], memory.subspan(rank, 1));
  };
  if (self > slow_ranks) {
    if (std::getenv("CONTROL") == nullptr) ::close(::creat(std::getenv("NO_THREADS"), 0600));
    for (int rank = 0; rank < slow_ranks; ++rank) post(rank);
    std::this_thread::sleep_for(1s);
  }
  must(world.barrier());
  if (self > slow_ranks) {
    post(slow_ranks);
    const auto outcome = reads[slow_ranks].wait(5s);
    std::printf("outcome %s\n", name(outcome ? Cause::none : outcome.error().cause));
    ::unlink(std::getenv("NO_THREADS"));
  }
  must(world.barrier());
  ::close(pager);
}
