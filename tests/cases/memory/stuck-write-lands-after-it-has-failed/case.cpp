// Rank 0 stops once rank 1's write waits for its page. Rank 1 continues it when that write has
// failed, and only then does the page come.
#include <csignal>

#include "../../slow_page.hpp"

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const Job job = must(Job::join());
  const Group world = job.world();
  const std::span memory = fresh_pages(4 * page);
  const Region region = must(job.expose(memory, Access::write));
  const int pager = keep_away(&memory[3 * page]);
  pid_t target = ::getpid();
  must(world.broadcast(Rank{0}, std::span{&target, 1}));
  const Remote place = place_in(world, 0, region, 3 * page);
  if (world.rank().value == 1) {
    const long one = 1;
    if (!world.write(place, std::span{&one, 1}).wait()) std::puts("the write has failed");
    return ::kill(target, SIGCONT);
  }
  if (uffd_msg fault; ::read(pager, &fault, sizeof(fault)) <= 0) return 2;
  ::raise(SIGSTOP);
  ::close(pager);
  const volatile long& word = *reinterpret_cast<long*>(&memory[3 * page]);
  for (const auto end = Clock::now() + 10s; word == 0 && Clock::now() < end;)
    std::this_thread::sleep_for(1ms);
  std::printf("word %ld\n", word);
}
