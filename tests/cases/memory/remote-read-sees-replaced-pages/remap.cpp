// Rank 0 maps fresh pages over an exposed Allocation, between two reads from the other machine,
// and makes no call meanwhile. The second read should find 2. With an argument, the memory is
// ordinary.
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <orrery/orrery.hpp>

using namespace orrery;

int main(int count, char**) {
  constexpr std::size_t length = 1 << 16;
  constexpr int rights = PROT_READ | PROT_WRITE, fresh = MAP_PRIVATE | MAP_ANONYMOUS;
  const Job job = Job::join().value();
  const Group world = job.world();
  Key key;
  if (world.rank() == Rank{1}) {
    world.receive(Rank{0}, Tag{0}, std::span{&key, 1}).wait().value();
    for (const int pause : {300'000, 1'200'000}) {
      char found = 0;
      usleep(pause);
      world.read({Rank{0}, key, 0}, std::span{&found, 1}).wait().value();
      std::printf("found %d\n", found);
    }
    return !world.barrier();
  }
  const Allocation allocation = Allocation::create(length).value();
  void* buffer =
      count > 1 ? mmap(nullptr, length, rights, fresh, -1, 0) : allocation.bytes().data();
  std::memset(buffer, 1, length);
  const Region region = job.expose({buffer, length}, Access::read).value();
  key = region.key();
  world.send(Rank{1}, Tag{0}, std::span{&key, 1}).wait().value();
  usleep(800'000);
  mmap(buffer, length, rights, fresh | MAP_FIXED, -1, 0);
  std::memset(buffer, 2, length);
  usleep(1'500'000);
  return !world.barrier();
}
