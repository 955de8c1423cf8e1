// Rank 1 sends PILE messages that rank 0 takes only at the end, and then one more. Rank 0 asks for
// that one for SECONDS, with probes that each wait for MICROSECONDS, and are PAUSE ms apart.
//
//     polls PILE MICROSECONDS PAUSE SECONDS
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int, char** arguments) {
  const int pile = std::atoi(arguments[1]);
  const std::chrono::microseconds patience{std::atoi(arguments[2])};
  const std::chrono::milliseconds pause{std::atoi(arguments[3])};
  const std::chrono::seconds duration{std::atoi(arguments[4])};
  const Job job = Job::join().value();
  const Group world = job.world();
  std::vector<Request> requests;
  if (!world.barrier()) return 2;
  if (world.rank() == Rank{1}) {
    for (int number = 0; number <= pile; ++number)
      requests.push_back(world.send(Rank{0}, Tag{number == pile}, {}));
  } else {
    std::this_thread::sleep_for(1s);
    const auto end = Clock::now() + duration;
    Result<Completion> found;
    int probes = 0;
    do {
      std::this_thread::sleep_for(pause);
      found = world.probe(Rank{1}, Tag{1}, patience);
      ++probes;
    } while (!found && found.error().cause == Cause::no_message && Clock::now() < end);
    std::printf("%s after %d probes\n", found ? "found" : name(found.error().cause), probes);
    for (int number = 0; number <= pile; ++number)
      requests.push_back(world.receive(Rank{1}, any_tag, {}));
  }
  return wait_all(requests) ? 0 : 2;
}
