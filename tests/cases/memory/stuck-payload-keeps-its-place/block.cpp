// Rank 1 sends a byte to a slow page of rank 0, and then a block to other memory. Rank 0 makes no
// call until the page has come, and its progress thread is stuck in that page.
#include <vector>

#include "../../slow_page.hpp"

int main() {
  const Job job = must(Job::join());
  const Group world = job.world();
  std::vector<std::byte> block(1 << 20);
  if (world.rank() == Rank{1}) {
    must(world.receive(Rank{0}, Tag{0}, {}).wait());
    must(world.send(Rank{0}, Tag{1}, std::span{block}.first(1)).wait());
    Request send = world.send(Rank{0}, Tag{2}, std::span{block});
    std::puts(send.wait(4s) ? "passed" : "waited");
    must(send.wait());
    return 0;
  }

  auto* memory = static_cast<std::byte*>(
      ::mmap(nullptr, page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  std::array receives{world.receive(Rank{1}, Tag{1}, std::span{memory, 1}),
                      world.receive(Rank{1}, Tag{2}, std::span{block})};
  ::madvise(memory, page, MADV_DONTNEED);
  make_slow(memory, 7s);
  const Request go = world.send(Rank{1}, Tag{0}, {});
  std::this_thread::sleep_for(8s);
  return wait_all(receives) ? 0 : 1;
}
