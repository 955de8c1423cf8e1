// Rank 0 exposes a buffer and posts a receive into it, and only then maps fresh pages over it. Rank
// 1 reaches it in every way, at lengths for each path. It prints what went to the old pages.
#include <sys/mman.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>

using namespace orrery;

namespace {

void expect(bool holds, const char* what, std::size_t length) {
  if (!holds) std::printf("%s of %zu bytes\n", what, length);
}

bool is_all(std::span<const std::byte> bytes, int value) {
  return std::ranges::all_of(bytes, [&](std::byte byte) { return byte == std::byte(value); });
}

void meet(const Group& world) {
  if (!world.barrier()) std::abort();
}

void own(const Job& job, std::span<std::byte> memory) {
  const Group world = job.world();
  std::ranges::fill(memory, std::byte{1});
  const Region region = job.expose(memory, Access::read_write).value();
  Request receive = world.receive(Rank{1}, Tag{1}, memory);
  const Key key = region.key();
  world.send(Rank{1}, Tag{0}, std::span{&key, 1}).wait().value();
  meet(world);
  mmap(memory.data(), memory.size(), PROT_READ | PROT_WRITE,
       MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  std::ranges::fill(memory, std::byte{2});
  meet(world);
  meet(world);
  expect(is_all(memory, 3), "a write", memory.size());
  meet(world);
  receive.wait().value();
  expect(is_all(memory, 4), "a receive", memory.size());
  mprotect(memory.data(), memory.size(), PROT_READ);
  meet(world);
  meet(world);
}

void reach(const Group& world, std::span<std::byte> buffer) {
  Remote remote{Rank{0}};
  world.receive(Rank{0}, Tag{0}, std::span{&remote.key, 1}).wait().value();
  world.read(remote, buffer).wait().value();
  meet(world);
  meet(world);
  world.read(remote, buffer).wait().value();
  expect(is_all(buffer, 2), "a read", buffer.size());
  const std::uint64_t found = world.fetch_add(remote, 0).wait().value().immediate;
  expect(found == 0x0202'0202'0202'0202, "an atomic", sizeof(found));
  std::ranges::fill(buffer, std::byte{3});
  world.write(remote, buffer).wait().value();
  meet(world);
  meet(world);
  std::ranges::fill(buffer, std::byte{4});
  world.send(Rank{0}, Tag{1}, buffer).wait().value();
  meet(world);
  expect(!world.write(remote, buffer).wait(), "a forbidden write", buffer.size());
  meet(world);
}

}  // namespace

int main() {
  const Job job = Job::join().value();
  for (const std::size_t length : {4 << 10, 12 << 10, 4 << 20}) {
    const Allocation allocation = Allocation::create(length).value();
    const std::span<std::byte> memory = allocation.bytes();
    if (job.world().rank() != Rank{0}) {
      reach(job.world(), memory);
      continue;
    }
    // The arena is put back whole, so that the agent relies on its mapping in the next round too.
    void* kept = mremap(memory.data(), 0, length, MREMAP_MAYMOVE);
    own(job, memory);
    mremap(kept, length, length, MREMAP_MAYMOVE | MREMAP_FIXED, memory.data());
  }
}
