// Rank 1 is stopped and lost, comes back, and sends PILE messages and then one more. Rank 0 cancels
// a receive for that one before it acknowledges the return, and another before it stops receiving.
// It prints how the two have ended.
//
//     cancels PILE
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

namespace {

constexpr Tag filler{0};
constexpr Tag wanted{1};
constexpr Tag never_sent{2};

const char* outcome_of(Request& request) {
  const auto ended = request.wait();
  return ended ? "success" : name(ended.error().cause);
}

int send_after_a_stop(Job& job, int pile) {
  const Group world = job.world();
  const auto process = static_cast<std::uint64_t>(getpid());
  if (!world.send_synchronous(Rank{0}, filler, {}, {.immediate = process}).wait()) return 2;
  std::raise(SIGSTOP);
  do {
    while (const auto event = job.next_event(100ms)) job.acknowledge(*event);
  } while (!world.send(Rank{0}, filler, {}).wait());
  std::vector<Request> sends;
  for (int number = 0; number <= pile; ++number)
    sends.push_back(world.send(Rank{0}, number == pile ? wanted : filler, {}));
  static_cast<void>(wait_all(sends));
  return 0;
}

int receive_and_cancel(Job& job) {
  const Group world = job.world();
  const auto process = world.receive(Rank{1}, filler, {}).wait();
  if (!process) return 2;
  job.acknowledge(job.next_event(forever).value());
  kill(static_cast<pid_t>(process->immediate), SIGCONT);
  const PeerEvent comeback = job.next_event(forever).value();
  // This only makes the bug likely. The outcomes must be the same however far the pile has got.
  std::this_thread::sleep_for(1s);

  Request first = world.receive(any_source, wanted, {});
  first.cancel();
  job.acknowledge(comeback);
  if (!first.wait() && !world.receive(Rank{1}, wanted, {}).wait()) return 2;
  Request second = world.receive(any_source, never_sent, {});
  second.cancel();
  if (!job.stop_receiving()) return 2;
  std::printf("%s and %s\n", outcome_of(first), outcome_of(second));
  return 0;
}

}  // namespace

int main(int, char** arguments) {
  Job job = Job::join().value();
  return job.world().rank() == Rank{1} ? send_after_a_stop(job, std::atoi(arguments[1]))
                                       : receive_and_cancel(job);
}
