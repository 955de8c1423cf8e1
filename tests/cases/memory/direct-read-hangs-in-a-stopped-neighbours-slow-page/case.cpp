// Rank 1 reads a region of rank 0, on the same machine, and then its slow page. Rank 0 has been
// stopped by then, and its pager with it. With an argument, that read is of a page that is there.
#include <csignal>

#include "../../slow_page.hpp"

int main(int count, char**) {
  const Job job = must(Job::join());
  const Group world = job.world();
  const int self = world.rank().value;
  Region region;
  if (self == 0) {
    const std::span<std::byte> memory = ending_in_a_slow_page(1s);
    *reinterpret_cast<pid_t*>(memory.data()) = ::getpid();
    region = must(job.expose(memory, Access::read));
  }
  Remote place = place_in(world, 0, region, 0);
  // This ends when the rank wakes, and finds that it was given up.
  if (self == 0) return static_cast<void>(world.receive(Rank{1}, Tag{0}, {}).wait()), 0;

  pid_t owner = 0;
  must(world.read(place, std::span{&owner, 1}).wait());
  ::kill(owner, SIGSTOP);
  const auto stopped_at = Clock::now();
  std::thread([owner] {
    std::this_thread::sleep_for(7s);
    ::kill(owner, SIGCONT);
  }).detach();
  if (count == 1) place.offset = 3 * page;
  for (char byte; Clock::now() - stopped_at < 7s && world.read(place, std::span{&byte, 1}).wait();)
    std::this_thread::sleep_for(10ms);
  std::printf("ended after %ld\n", long((Clock::now() - stopped_at) / 1ms));
  std::fflush(stdout);
  ::kill(owner, SIGCONT);
}
