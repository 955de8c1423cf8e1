// Rank 1 fills rank 0's cap on envelopes, and sends one more message. Rank 0 drops a receive for
// that, and takes it with a receive that it had posted before the drop. It then times a wait of
// 10 ms for another such message, and prints the best of five, in milliseconds.
#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int, char** arguments) {
  constexpr std::uint64_t rounds = 5;
  const int pile = std::atoi(arguments[1]);
  const Job job = Job::join().value();
  const Group world = job.world();
  world.barrier().value();
  if (world.rank() == Rank{1}) {
    for (int sent = 0; sent < pile; ++sent) world.send_buffered(Rank{0}, Tag{0}, {}).value();
    for (std::uint64_t tag = 1; tag <= rounds; ++tag)
      world.send_buffered(Rank{0}, Tag{tag}, {}).value();
    return job.flush() ? 0 : 1;
  }
  std::this_thread::sleep_for(500ms);
  Clock::duration best = 1h;
  for (std::uint64_t tag = 1; tag <= rounds; ++tag) {
    Request dropped = world.receive(Rank{1}, Tag{tag}, {});
    const bool was_there = dropped.test();
    Request taker = world.receive(Rank{1}, Tag{tag}, {});
    dropped = {};
    if (!was_there) static_cast<void>(taker.wait(1s));
    taker = {};
    Request idle = world.receive(Rank{1}, Tag{tag}, {});
    const auto start = Clock::now();
    if (tag % 2 == 0 ? idle.wait(10ms).has_value() : wait_any({&idle, 1}, 10ms).has_value())
      return 1;
    best = std::min(best, Clock::now() - start);
  }
  std::printf("%ld\n", best / 1ms);
  for (int taken = 0; taken < pile; ++taken) world.receive(Rank{1}, Tag{0}, {}).wait().value();
}
