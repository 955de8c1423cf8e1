// Each rank passes a block to every other.
#include <malloc.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <vector>

int main() {
  // As a program that means to live in so little must.
  mallopt(M_ARENA_MAX, 1);
  const auto job = orrery::Job::join();
  if (!job) return std::puts(job.error().message().c_str()), 1;
  const orrery::Group world = job->world();
  const int self = world.rank().value, size = world.size();
  std::vector<char> out(512 << 10), in(out.size());
  for (int distance = 1; distance < size; ++distance) {
    auto sent = world.send(orrery::Rank{(self + distance) % size}, orrery::Tag{}, std::span{out});
    auto got =
        world.receive(orrery::Rank{(self + size - distance) % size}, orrery::Tag{}, std::span{in});
    if (!got.wait() || !sent.wait()) return 1;
  }
  return !world.barrier();
}
