// Rank 1 sends PILE messages that rank 0 takes only at the end, and then one more. Rank 0 asks for
// that one for three seconds, with receives that it waits for for MICROSECONDS, and then drops.
//
//     drops PILE MICROSECONDS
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
  const Job job = Job::join().value();
  const Group world = job.world();
  std::vector<Request> requests;
  if (!world.barrier()) return 2;
  if (world.rank() == Rank{1}) {
    for (int number = 0; number <= pile; ++number)
      requests.push_back(world.send(Rank{0}, Tag{number == pile}, {}));
  } else {
    std::this_thread::sleep_for(1s);
    const auto end = Clock::now() + 3s;
    Result<Completion> found;
    int receives = 0;
    do {
      found = world.receive(Rank{1}, Tag{1}, {}).wait(patience);
      ++receives;
    } while (!found && found.error().cause == Cause::timed_out && Clock::now() < end);
    // A receive that matches between its timeout and its drop has taken the message.
    const bool is_left = world.probe(Rank{1}, Tag{1}, 1s).has_value();
    std::printf("%s after %d receives\n", is_left ? name(found.error().cause) : "taken", receives);
    for (int left = pile + is_left; left > 0; --left)
      requests.push_back(world.receive(Rank{1}, any_tag, {}));
  }
  return wait_all(requests) ? 0 : 2;
}
