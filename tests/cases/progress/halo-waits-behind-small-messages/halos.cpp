// Two machines of equal size. Each rank of the first sends COUNT messages of LENGTH bytes to its
// partner on the second, and then a halo. All receives are posted beforehand.
//
//     halos COUNT LENGTH      prints the time of rank 0's halo and its bound, in ms
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;
using Clock = std::chrono::steady_clock;

static void must(const Result<>& result) {
  if (result) return;
  std::fprintf(stderr, "%s\n", result.error().message().c_str());
  std::_Exit(1);
}

int main(int, char** arguments) {
  const std::size_t count = std::atol(arguments[1]), length = std::atol(arguments[2]);
  const Job job = Job::join().value();
  const Group world = job.world();
  const int half = world.size() / 2;
  const bool sends = world.rank().value < half;
  const Rank partner{(world.rank().value + half) % world.size()};
  std::vector<char> memory(count * length, 1);
  const auto part = [&](std::size_t index) {
    return std::span{memory}.subspan(index * length, length);
  };
  char halo[16] = {};
  std::vector<Request> requests;

  if (!sends) {
    for (std::size_t index = 0; index < count; ++index)
      requests.push_back(world.receive(partner, Tag{1}, part(index)));
    requests.push_back(world.receive(partner, Tag{2}, std::span{halo}));
  }
  must(world.barrier());
  if (sends) {
    for (std::size_t index = 0; index < count; ++index)
      requests.push_back(world.send(partner, Tag{1}, part(index)));
    const auto start = Clock::now();
    world.send(partner, Tag{2}, std::span{halo}).wait().value();
    const double taken = std::chrono::duration<double, std::milli>(Clock::now() - start).count();
    // Each overlapping transfer counts with 16 B at 1 Gbit/s and with 1 us. A round trip is 1 ms.
    const double wire_time = 1 + half * (count + 1) * (16 / 125e3 + 0.001);
    if (world.rank() == Rank{0}) std::printf("%.0f %.0f\n", taken, 2 * wire_time + 50);
  }
  must(wait_all(requests));
  must(world.barrier());
}
