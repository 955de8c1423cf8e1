// Two machines with two ranks each. Rank 2 is stopped and lost, comes back, starts COUNT
// synchronous sends to rank 0 in one of MPI's contexts, and cancels them. Rank 0 acknowledges its
// return only if ACKNOWLEDGES is 1. Ranks 1 and 3 meanwhile trade empty messages, and print the
// longest trade.
//
//     aside COUNT ACKNOWLEDGES
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int, char** arguments) {
  Job job = Job::join().value();
  const Group world = job.world();
  const Group of_mpi = world.with_context(Context{0x7e000001}).value();
  if (!world.barrier()) return 2;
  if (world.rank() == Rank{2}) {
    const auto process = static_cast<std::uint64_t>(getpid());
    if (!world.send_synchronous(Rank{0}, Tag{}, {}, {.immediate = process}).wait()) return 2;
    std::raise(SIGSTOP);
    while (const auto event = job.next_event(1s)) job.acknowledge(*event);
    std::vector<Request> sends;
    for (int left = std::atoi(arguments[1]); left > 0; --left)
      sends.push_back(of_mpi.send_synchronous(Rank{0}, Tag{}, {}));
    sleep(1);
    for (Request& send : sends) send.cancel();
    for (Request& send : sends) {
      if (send.wait()) return 2;
    }
  } else if (world.rank() == Rank{0}) {
    const auto process = world.receive(Rank{2}, Tag{}, {}).wait().value();
    job.acknowledge(job.next_event(forever).value());
    kill(static_cast<pid_t>(process.immediate), SIGCONT);
    const PeerEvent comeback = job.next_event(forever).value();
    if (std::atoi(arguments[2]) == 1) job.acknowledge(comeback);
    if (!world.receive(Rank{3}, Tag{}, {}).wait()) return 2;
  } else if (world.rank() == Rank{3}) {
    Clock::duration longest{};
    for (const auto end = Clock::now() + 12s; Clock::now() < end; usleep(1000)) {
      const auto start = Clock::now();
      if (!world.send_synchronous(Rank{1}, Tag{}, {}).wait()) return 2;
      longest = std::max(longest, Clock::now() - start);
    }
    std::printf("%ld\n", longest / 1ms);
    if (!world.send(Rank{1}, Tag{1}, {}).wait() || !world.send(Rank{0}, Tag{}, {}).wait()) return 2;
  } else {
    while (world.receive(Rank{3}, any_tag, {}).wait().value().tag == Tag{}) {
    }
  }
}
