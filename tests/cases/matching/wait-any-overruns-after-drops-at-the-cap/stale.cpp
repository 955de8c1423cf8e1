// Rank 0 renews one receive for each of COUNT tags by assignment, which drops the old one. It gets
// those messages, and the PILE before them. A second later, when nothing is held back, it waits
// 10 ms for any of COUNT new receives, or for one from rank 2, which sends after 100 ms, or DIES.
//
//     stale PILE COUNT DIES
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
    if (!wait_all(requests)) return 2;
  } else if (world.rank() == Rank{0}) {
    std::this_thread::sleep_for(1s);
    for (unsigned tag = 1; tag <= count; ++tag) {
      Request request = world.receive(Rank{1}, Tag{tag}, {});
      if (!request.wait(1ms)) request = world.receive(Rank{1}, Tag{tag}, {});
      if (!request.wait(2s)) return 2;
    }
    for (int left = pile; left > 0; --left) requests.push_back(world.receive(Rank{1}, Tag{0}, {}));
    if (!wait_all(requests)) return 2;
    requests.clear();
    std::this_thread::sleep_for(1s);
    requests.push_back(world.receive(Rank{2}, Tag{0}, {}));
    for (unsigned tag = 1; tag <= count; ++tag)
      requests.push_back(world.receive(Rank{1}, Tag{tag}, {}));
    if (!world.send(Rank{2}, Tag{0}, {}).wait()) return 2;
    const auto start = Clock::now();
    const auto first = wait_any(requests, 10ms);
    std::printf("%ld ms, %s; rank 2's has %s\n", (Clock::now() - start) / 1ms,
                first ? "found" : name(first.error().cause),
                requests[0].test() ? "finished" : "not finished");
    requests.resize(1);
    (void)requests[0].wait();
    return world.send(Rank{1}, Tag{0}, {}).wait() ? 0 : 2;
  } else {
    if (!world.receive(Rank{0}, Tag{0}, {}).wait()) return 2;
    std::this_thread::sleep_for(100ms);
    if (std::atoi(arguments[3]) == 1) std::_Exit(0);
    return world.send(Rank{0}, Tag{0}, {}).wait() ? 0 : 2;
  }
  return world.receive(Rank{0}, Tag{0}, {}).wait() ? 0 : 2;
}
