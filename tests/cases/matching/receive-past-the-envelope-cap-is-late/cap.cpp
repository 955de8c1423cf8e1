// Rank 0 sends COUNT messages with distinct tags. Two seconds after the last was posted, rank 1
// asks for that last one, and then takes the others.
//
//     cap COUNT      prints the time of that one receive and its bound, in ms
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

static void must(const Result<>& result) {
  if (result) return;
  std::fprintf(stderr, "%s\n", result.error().message().c_str());
  std::_Exit(1);
}

int main(int, char** arguments) {
  const std::uint64_t count = std::atol(arguments[1]);
  const Job job = Job::join().value();
  const Group world = job.world();
  std::vector<Request> requests;
  must(world.barrier());

  // The third rank passes on the word that all are posted, as rank 0's own would wait in the line.
  if (world.rank() == Rank{0}) {
    for (std::uint64_t tag = 0; tag < count; ++tag)
      requests.push_back(world.send(Rank{1}, Tag{tag}, {}));
    world.send(Rank{2}, Tag{0}, {}).wait().value();
  } else if (world.rank() == Rank{2}) {
    world.receive(Rank{0}, Tag{0}, {}).wait().value();
    world.send(Rank{1}, Tag{0}, {}).wait().value();
  } else {
    world.receive(Rank{2}, Tag{0}, {}).wait().value();
    std::this_thread::sleep_for(2s);
    const auto start = Clock::now();
    const auto last = world.receive(Rank{0}, Tag{count - 1}, {}).wait();
    const double taken = std::chrono::duration<double, std::milli>(Clock::now() - start).count();
    // No other message has a receive, so nothing overlaps this one. A round trip is 1 ms.
    std::printf("%.0f %.0f\n", taken, 2 * 1.0 + 50);
    if (!last) must(tl::unexpected(last.error()));
    for (std::uint64_t tag = 0; tag < count - 1; ++tag)
      requests.push_back(world.receive(Rank{0}, Tag{tag}, {}));
  }
  must(wait_all(requests));
  must(world.barrier());
}
