// All ranks sum the same tiny floats, at several lengths, and compare the bits of their results.
// Argument: 1 if rank 1 alone flushes denormals to zero, as it would after loading a library that
// was linked with -ffast-math. With 0, all do.
#include <algorithm>
#include <bit>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;

void flush_to_zero() {
#if defined(__x86_64__)
  __builtin_ia32_ldmxcsr(__builtin_ia32_stmxcsr() | 0x8040);
#else
  __builtin_aarch64_set_fpcr(__builtin_aarch64_get_fpcr() | 1 << 24);
#endif
}

int main(int, char** arguments) {
  const Job job = Job::join().value();
  const Group world = job.world();
  if (world.rank() == Rank{1} || std::atoi(arguments[1]) == 0) flush_to_zero();
  int calls = 0;
  int unequal = 0;
  for (const std::size_t count : {1, 1000, 1000000}) {
    for (int round = 0; round < 10; ++round, ++calls) {
      std::vector<float> values(count, 1e-39F);
      const bool succeeded = world.allreduce(std::span{values}, Reduction::sum).has_value();
      // Refusing members that disagree would keep the promise too.
      if (!succeeded) break;
      std::uint64_t digest = 0;
      for (const float value : values) digest = 31 * digest + std::bit_cast<std::uint32_t>(value);
      std::vector<std::uint64_t> all(world.size());
      world.allgather(std::span{&digest, 1}, std::span{all}).value();
      unequal += std::ranges::count(all, digest) != world.size();
    }
  }
  if (world.rank() == Rank{0})
    std::printf("verdict: %d of %d allreduces gave the members different bits\n", unequal, calls);
}
