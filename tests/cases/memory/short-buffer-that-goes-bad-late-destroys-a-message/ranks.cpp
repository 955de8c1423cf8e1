// Rank 0 posts two receives of 4 KB. The first one's page is evicted, and takes two seconds to come
// back. Both messages arrive meanwhile, and then the second buffer is made read-only.
#include "../../slow_page.hpp"

int main() {
  const Job job = must(Job::join());
  const Group world = job.world();
  std::vector<std::byte> message(page, std::byte{7});
  if (world.rank() == Rank{1}) {
    must(world.barrier());
    std::this_thread::sleep_for(200ms);
    must(world.send(Rank{0}, Tag{1}, std::span{message}).wait());
    must(world.send(Rank{0}, Tag{2}, std::span{message}).wait());
    must(world.barrier());
    return 0;
  }

  auto* slow = static_cast<std::byte*>(
      ::mmap(nullptr, 2 * page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  std::byte* other = slow + page;
  Request first = world.receive(Rank{1}, Tag{1}, {slow, page});
  Request second = world.receive(Rank{1}, Tag{2}, {other, page});
  ::madvise(slow, 2 * page, MADV_DONTNEED);
  make_slow(slow, 2s);
  if (std::getenv("CONTROL")) ::mprotect(other, page, PROT_READ);
  must(world.barrier());
  std::this_thread::sleep_for(1200ms);
  ::mprotect(other, page, PROT_READ);

  must(first.wait());
  if (const auto done = second.wait()) {
    std::puts(other[page - 1] == message.back()
                  ? "held: the message was placed in time"
                  : "broken: the receive succeeded without its bytes");
  } else if (world.receive(Rank{1}, Tag{2}, std::span{message}).wait(3s)) {
    std::puts("held: the next receive got the message");
  } else {
    std::printf("broken: the send succeeded, the receive gave %s, and the next one found nothing\n",
                name(done.error().cause));
  }
  must(world.barrier());
}
