// Rank 0 sends COUNT messages of LENGTH bytes, GAP ms apart, and then one of SHORT bytes. Rank 1
// posts all of its receives afterwards, in the same order.
//
//     fetches COUNT LENGTH GAP SHORT      prints the short one's time from its receive, and its
//     bound, in ms
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>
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
  std::vector<char> memory(count * length, 1);
  const auto part = [&](std::size_t index) {
    return std::span{memory}.subspan(index * length, length);
  };
  const std::chrono::milliseconds gap(std::atol(arguments[3]));
  std::vector<char> halo(std::atol(arguments[4]), 1);
  std::vector<Request> requests;
  must(world.barrier());

  if (world.rank() == Rank{0}) {
    for (std::size_t index = 0; index < count; ++index) {
      requests.push_back(world.send(Rank{1}, Tag{1}, part(index)));
      std::this_thread::sleep_for(gap);
    }
    requests.push_back(world.send(Rank{1}, Tag{2}, std::span{halo}));
  } else {
    world.probe(Rank{0}, Tag{2}, forever).value();
    for (std::size_t index = 0; index < count; ++index)
      requests.push_back(world.receive(Rank{0}, Tag{1}, part(index)));
    const auto start = Clock::now();
    world.receive(Rank{0}, Tag{2}, std::span{halo}).wait().value();
    const double taken = std::chrono::duration<double, std::milli>(Clock::now() - start).count();
    // Each overlapping transfer counts with as many bytes at 1 Gbit/s and with 1 us. A round trip
    // is 1 ms.
    const double wire_time = 1 + (count + 1) * (halo.size() / 125e3 + 0.001);
    std::printf("%.0f %.0f\n", taken, 2 * wire_time + 50);
  }
  must(wait_all(requests));
  must(world.barrier());
}
