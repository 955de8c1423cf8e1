// Rank 0 has COUNT receives posted, for which nothing is sent. Rank 1 sends PILE messages that have
// no receive yet, and then a ping that has one. Rank 0 answers, and only then takes the pile.
//
//     idle COUNT PILE      prints the least and the median time of nine such pings, in ms
#include <algorithm>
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
  const std::uint64_t count = std::atol(arguments[1]);
  const int pile = std::atoi(arguments[2]);
  constexpr Tag piled{0}, ping{1}, pong{2};
  const Job job = Job::join().value();
  const Group world = job.world();
  const bool receives = world.rank() == Rank{0};
  std::vector<Request> idle;
  for (std::uint64_t number = 0; receives && number < count; ++number)
    idle.push_back(world.receive(Rank{1}, Tag{100 + number}, {}));

  std::vector<long> times;
  for (int round = 0; round < 9; ++round) {
    std::vector<Request> requests;
    Request awaited = world.receive(Rank{receives ? 1 : 0}, receives ? ping : pong, {});
    if (!world.barrier()) return 1;
    if (receives) {
      awaited.wait().value();
      world.send(Rank{1}, pong, {}).wait().value();
      for (int number = 0; number < pile; ++number)
        requests.push_back(world.receive(Rank{1}, piled, {}));
    } else {
      std::this_thread::sleep_for(300ms);
      for (int number = 0; number < pile; ++number)
        requests.push_back(world.send(Rank{0}, piled, {}));
      std::this_thread::sleep_for(3ms);
      const auto start = Clock::now();
      requests.push_back(world.send(Rank{0}, ping, {}));
      awaited.wait().value();
      times.push_back((Clock::now() - start) / 1ms);
    }
    if (!wait_all(requests)) return 1;
  }
  std::ranges::sort(times);
  if (!receives) std::printf("%ld %ld\n", times.front(), times[times.size() / 2]);
  for (Request& request : idle) request.cancel();
}
