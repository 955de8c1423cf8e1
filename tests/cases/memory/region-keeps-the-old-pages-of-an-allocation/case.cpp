// A rank exposes a buffer of ones, maps fresh pages over it, fills them with twos, and reads it
// through the key. The buffer is an Allocation, or with an argument ordinary memory.
#include <sys/mman.h>

#include <cstdio>
#include <cstring>
#include <orrery/orrery.hpp>

using namespace orrery;

int main(int count, char**) {
  constexpr std::size_t length = 1 << 16;
  constexpr int rights = PROT_READ | PROT_WRITE;
  constexpr int fresh = MAP_PRIVATE | MAP_ANONYMOUS;
  const Job job = Job::join().value();
  const Group world = job.world();
  Key key;
  if (world.rank() == Rank{1}) {
    char found = 0;
    world.receive(Rank{0}, Tag{0}, std::span{&key, 1}).wait().value();
    const auto read = world.read({Rank{0}, key, 0}, std::span{&found, 1}).wait();
    std::puts(read && found != 2 ? "old" : "sound");
    return !world.send(Rank{0}, Tag{0}, {}).wait();
  }
  const Allocation allocation = Allocation::create(length).value();
  void* buffer =
      count > 1 ? mmap(nullptr, length, rights, fresh, -1, 0) : allocation.bytes().data();
  std::memset(buffer, 1, length);
  const Region region = job.expose({buffer, length}, Access::read).value();
  mmap(buffer, length, rights, fresh | MAP_FIXED, -1, 0);
  std::memset(buffer, 2, length);
  key = region.key();
  world.send(Rank{1}, Tag{0}, std::span{&key, 1}).wait().value();
  return !world.receive(Rank{1}, Tag{0}, {}).wait();
}
