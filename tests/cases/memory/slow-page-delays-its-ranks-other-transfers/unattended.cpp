// Rank 1 reads a slow page of rank 0. Then rank 2 sends 8 B, the time, to another buffer of rank 0,
// which watches that buffer and makes no call. The argument is the page's delay in seconds.
#include "../../slow_page.hpp"

int main(int, char** arguments) {
  const Job job = must(Job::join());
  const Group world = job.world();
  const int self = world.rank().value;
  const std::span memory{static_cast<std::byte*>(::mmap(nullptr, page, PROT_READ | PROT_WRITE,
                                                        MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
                         page};
  const auto now = [] { return Clock::now().time_since_epoch() / 1ms; };
  long sent_at = 0;
  Region region;
  Request receive;
  if (self == 0) {
    region = must(job.expose(memory, Access::read));
    receive = world.receive(Rank{2}, Tag{0}, std::span{&sent_at, 1});
    ::madvise(memory.data(), page, MADV_DONTNEED);
    make_slow(memory.data(), std::atoi(arguments[1]) * 1s);
  }
  const Remote slow = place_in(world, 0, region, 0);
  must(world.barrier());
  if (self == 0) {
    while (*static_cast<volatile long*>(&sent_at) == 0) std::this_thread::sleep_for(1ms);
    const long seen_at = now();
    must(receive.wait());
    std::printf("took %ld\n", seen_at - sent_at);
  } else if (self == 1) {
    std::this_thread::sleep_for(100ms);
    std::byte byte{};
    must(world.read(slow, std::span{&byte, 1}).wait());
  } else {
    std::this_thread::sleep_for(300ms);
    sent_at = now();
    must(world.send(Rank{0}, Tag{0}, std::span{&sent_at, 1}).wait());
  }
  must(world.barrier());
}
