// Rank 1's leave waits for a long message that rank 0 receives last. Its other thread sends until
// that is refused, has a ring set up by reads, and sends again.
#include <array>
#include <chrono>
#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

namespace {

void send_during_the_leave(const Group& world, Key key) {
  int word = 0;
  const auto send = [&] { return world.send(Rank{0}, Tag{1}, std::span{&word, 1}).wait(); };
  do {
    std::this_thread::sleep_for(300ms);
  } while (send());
  for (int count = 0; count < 64; ++count) {
    (void)world.read(Remote{Rank{0}, key, 0}, std::span{&word, 1}).wait();
  }
  std::this_thread::sleep_for(200ms);
  std::puts(send() ? "broken: a send succeeded after one had been refused"
                   : "held: the later send was refused too");
}

}  // namespace

int main() {
  Job job = Job::join().value();
  const Group world = job.world();
  int word = 0;
  const Region region = job.expose(std::span{&word, 1}, Access::read).value();
  const Key key = region.key();
  std::array<Key, 2> keys;
  world.allgather(std::span{&key, 1}, std::span<Key>{keys}).value();
  std::vector<std::byte> block(1 << 20);
  if (world.rank() == Rank{0}) {
    std::this_thread::sleep_for(2s);
    return world.receive(Rank{1}, Tag{0}, std::span{block}).wait() ? 0 : 1;
  }
  world.send_buffered(Rank{0}, Tag{0}, std::span{block}).value();
  const std::jthread sender(send_during_the_leave, world, keys[0]);
  return job.leave() ? 0 : 1;
}
