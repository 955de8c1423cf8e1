// Rank 0 sends 64 MB to rank 1, in blocks of the length that the argument gives, with a gap of the
// same length after each at both ends. Rank 1 compares the best of three times with that of the
// same bytes in one piece, and with that of a loop which gathers the blocks.
#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <orrery/layout.hpp>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int, char** arguments) {
  constexpr std::size_t total = 64 << 20;
  const std::size_t block = std::atol(arguments[1]);
  const Job job = Job::join().value();
  const Group world = job.world();
  std::vector<char> array(2 * total, 1);
  const auto best_of_three = [&](auto work) {
    double best = 1e9;
    for (int round = 0; round < 3; ++round) {
      world.barrier().value();
      const auto start = Clock::now();
      work();
      best = std::min<double>(best, (Clock::now() - start) / 1.0ms);
    }
    return best;
  };
  const auto time_of = [&](const Layout& layout) {
    return best_of_three([&] {
      Request request = world.rank() == Rank{0}
                            ? send_strided(world, Rank{1}, Tag{}, std::span{array}, layout)
                            : receive_strided(world, Rank{0}, Tag{}, std::span{array}, layout);
      request.wait().value();
    });
  };
  const double plain = time_of(Layout::strided(1, total, total, 0).value());
  const double strided = time_of(Layout::strided(total / block, block, 2 * block, 0).value());
  const double gathered = best_of_three([&] {
    for (std::size_t at = block; at < total; at += block)
      std::memcpy(&array[at], &array[2 * at], block);
  });
  if (world.rank() == Rank{1}) std::printf("%.0f %.0f %.0f\n", strided, 2 * plain + 50, gathered);
}
