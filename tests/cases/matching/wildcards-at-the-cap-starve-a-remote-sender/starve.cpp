// Rank 1 floods rank 0, its neighbour, which takes messages from any source. Rank 2, of another
// machine, sends it twenty. Rank 1 first sends as many with another tag as the argument says.
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int, char** arguments) {
  const Job job = Job::join().value();
  const Group world = job.world();
  constexpr int remote_count = 20;
  const int self = world.rank().value;
  Request end;
  if (self != 0) end = world.receive(Rank{0}, Tag{2}, {});
  world.barrier().value();

  if (self == 1) {
    for (int sent = 0; sent < std::atoi(arguments[1]); ++sent)
      world.send_buffered(Rank{0}, Tag{3}, {}).value();
    std::vector<Request> sends(5000);
    for (std::size_t next = 0; !end.test(); next = (next + 1) % sends.size()) {
      if (sends[next].valid() && !sends[next].wait(1ms)) continue;
      sends[next] = world.send(Rank{0}, Tag{1}, {});
    }
  } else if (self == 2) {
    std::this_thread::sleep_for(500ms);
    for (int sent = 0; sent < remote_count; ++sent)
      world.send_buffered(Rank{0}, Tag{1}, {}).value();
  } else if (self == 0) {
    int local = 0;
    int remote = 0;
    const auto start = Clock::now();
    while (remote < remote_count && Clock::now() < start + 20s) {
      ++(world.receive(any_source, Tag{1}, {}).wait().value().peer == Rank{1} ? local : remote);
      for (const auto until = Clock::now() + 50us; Clock::now() < until;) continue;
    }
    std::printf(
        "verdict: %d of %d remote messages were received in %.1Lf s, beside %d local ones\n",
        remote, remote_count, (Clock::now() - start) / 1.0s, local);
    std::fflush(stdout);
    for (int rank = 1; rank < world.size(); ++rank)
      world.send(Rank{rank}, Tag{2}, {}).wait().value();
  }
  if (self != 0) static_cast<void>(end.wait());
  std::_Exit(0);
}
