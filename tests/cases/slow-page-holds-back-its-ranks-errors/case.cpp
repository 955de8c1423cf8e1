// Rank 0 waits for a message of rank 2, which dies just after rank 1 has begun to read a slow page
// of rank 0. The argument is that page's delay in seconds.
#include <csignal>

#include "../slow_page.hpp"

int main(int, char** arguments) {
  const Job job = must(Job::join());
  const Group world = job.world();
  const int self = world.rank().value;
  Region region;
  if (self == 0)
    region = must(job.expose(ending_in_a_slow_page(std::atoi(arguments[1]) * 1s), Access::read));
  const Remote slow = place_in(world, 0, region, 3 * page);
  must(world.barrier());
  const auto death = Clock::now() + 600ms;
  if (self == 0) {
    const auto outcome = world.receive(Rank{2}, Tag{0}, {}).wait();
    if (!outcome) std::printf("error after %ld\n", long((Clock::now() - death) / 1ms));
  } else if (self == 1) {
    std::this_thread::sleep_for(300ms);
    char byte;
    static_cast<void>(world.read(slow, std::span{&byte, 1}).wait());
  } else {
    std::this_thread::sleep_until(death);
    std::raise(SIGKILL);
  }
}
