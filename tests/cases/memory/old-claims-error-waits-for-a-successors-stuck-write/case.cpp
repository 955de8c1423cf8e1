// Rank 0 claims a message of rank 1, which dies and is restarted. Rank 0 acknowledges both events,
// and the successor writes to a slow page of it. Then rank 0 receives the claim, which must fail.
// The argument is the page's delay in ms.
#include "../../slow_page.hpp"

int main(int, char** arguments) {
  const auto delay = std::atoi(arguments[1]) * 1ms;
  Job job = must(Job::join());
  const Group world = job.world();
  long word = 1;
  const auto bytes = std::as_writable_bytes(std::span{&word, 1});
  Key key;
  const auto key_bytes = std::as_writable_bytes(std::span{&key, 1});
  if (world.rank().value == 1) {
    if (!job.restarted()) {
      must(world.send(Rank{0}, Tag{1}, bytes).wait());
      must(world.receive(Rank{0}, Tag{2}, {}).wait());
      ::_exit(1);
    }
    must(world.receive(Rank{0}, Tag{3}, key_bytes).wait());
    must(world.write({Rank{0}, key, 3 * page}, bytes).wait());
    must(world.receive(Rank{0}, Tag{4}, {}).wait());
    return 0;
  }
  Claim claim = must(world.claim(Rank{1}, Tag{1}, 20s));
  std::ignore = world.send(Rank{1}, Tag{2}, {}).wait();
  for (bool is_back = false; !is_back;) {
    const PeerEvent event = job.next_event(20s).value();
    job.acknowledge(event);
    is_back = event.change == PeerChange::restarted;
  }
  auto* memory = static_cast<std::byte*>(
      ::mmap(nullptr, 4 * page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  const Region region = must(job.expose(std::span{memory, 4 * page}, Access::write));
  ::madvise(memory + 3 * page, page, MADV_DONTNEED);
  make_slow(memory + 3 * page, delay);
  key = region.key();
  must(world.send(Rank{1}, Tag{3}, key_bytes).wait());
  std::this_thread::sleep_for(500ms);
  const auto start = Clock::now();
  const auto outcome = std::move(claim).receive(bytes).wait();
  if (outcome) return 2;
  const long took = (Clock::now() - start) / 1ms;
  std::printf("%ld ms until \"%s\"\n", took, outcome.error().message().c_str());
  must(world.send(Rank{1}, Tag{4}, {}).wait());
}
