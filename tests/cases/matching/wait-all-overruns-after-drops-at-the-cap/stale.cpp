// Rank 0 renews one receive for each of COUNT tags by assignment, which drops the old one. It gets
// those messages, and the PILE before them. Later, when nothing is held back, it waits 10 ms for
// all of COUNT new receives, whose messages come 300 ms apart.
//
//     stale PILE COUNT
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
  const unsigned count = std::atoi(arguments[2]);
  const Job job = Job::join().value();
  const Group world = job.world();
  std::vector<Request> requests;
  if (!world.barrier()) return 2;
  if (world.rank() == Rank{1}) {
    for (int left = pile; left > 0; --left) requests.push_back(world.send(Rank{0}, Tag{0}, {}));
    for (unsigned tag = 1; tag <= count; ++tag)
      requests.push_back(world.send(Rank{0}, Tag{tag}, {}));
    if (!wait_all(requests) || !world.receive(Rank{0}, Tag{0}, {}).wait()) return 2;
    Request end = world.receive(Rank{0}, Tag{0}, {});
    for (unsigned tag = 1; tag <= count; ++tag) {
      if (end.wait(300ms)) return 0;
      if (!world.send(Rank{0}, Tag{tag}, {}).wait()) break;
    }
    return end.wait() ? 0 : 2;
  }
  std::this_thread::sleep_for(1s);
  for (unsigned tag = 1; tag <= count; ++tag) {
    Request request = world.receive(Rank{1}, Tag{tag}, {});
    if (!request.wait(1ms)) request = world.receive(Rank{1}, Tag{tag}, {});
    if (!request.wait(10s)) return 2;
  }
  for (int left = pile; left > 0; --left) requests.push_back(world.receive(Rank{1}, Tag{0}, {}));
  if (!wait_all(requests)) return 2;
  requests.clear();
  for (unsigned tag = 1; tag <= count; ++tag)
    requests.push_back(world.receive(Rank{1}, Tag{tag}, {}));
  if (!world.send(Rank{1}, Tag{0}, {}).wait()) return 2;
  const auto start = Clock::now();
  const auto all = wait_all(requests, 10ms);
  std::printf("%ld ms, %s\n", (Clock::now() - start) / 1ms,
              all ? "success" : name(all.error().cause));
  return world.send(Rank{1}, Tag{0}, {}).wait() ? 0 : 2;
}
