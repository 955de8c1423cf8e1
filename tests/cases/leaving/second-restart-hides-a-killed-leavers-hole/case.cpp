// case FAILS COUNT FOLDER: rank 1 makes COUNT buffer-only sends, of which the cap on envelopes
// holds most back, and leaves. Rank 0 gets `peer_left` for another tag, kills rank 1 and computes
// for 3 s. If FAILS is 1, the first successor returns 1 from main. Rank 0 then acknowledges all
// events, and receives up to the last successor's message.
#include <signal.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <string>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::uint64_t count = std::stoull(arguments[2]);
  Job job = Job::join().value();
  const Group world = job.world();
  if (job.restarted()) {
    if (arguments[1][0] == '1' && mkdir(arguments[3], 0700) == 0) return 1;
    while (const auto event = job.next_event(200ms)) job.acknowledge(*event);
    world.send_synchronous(Rank{0}, Tag{1}, {}, {.immediate = count}).wait(20s).value();
    return 0;
  }
  int process = getpid();
  world.broadcast(Rank{1}, std::span{&process, 1}).value();
  world.barrier().value();
  if (world.rank() == Rank{1}) {
    for (std::uint64_t number = 0; number < count; ++number)
      while (!world.send_buffered(Rank{0}, Tag{1}, {}, {.immediate = number}))
        std::this_thread::sleep_for(1ms);
    std::ignore = job.leave();
    return 0;
  }
  std::this_thread::sleep_for(1s);
  const auto other = world.receive(Rank{1}, Tag{2}, {}).wait(30s);
  std::printf("the other tag: %s\n", other ? "success" : name(other.error().cause));
  kill(process, SIGKILL);
  std::this_thread::sleep_for(3s);
  int told = 0;
  const auto take_events = [&](Timeout timeout) {
    while (const auto event = job.next_event(timeout)) {
      std::printf("event: %s, %s\n", event->change == PeerChange::lost ? "lost" : "back",
                  name(event->cause));
      told += event->change == PeerChange::lost || event->cause != Cause::peer_left;
      job.acknowledge(*event);
    }
  };
  take_events(2s);
  std::uint64_t received = 0;
  for (std::uint64_t tries = 0; tries <= 2 * count; ++tries) {
    const auto got = world.receive(Rank{1}, Tag{1}, {}).wait(5s);
    if (got && got->immediate == count) {
      take_events(6s);
      std::printf(
          "outcome: %lu of %lu received before the successor's, and %d errors or events told of a "
          "failure\n",
          received, count, told);
      break;
    }
    if (!got && got.error().cause == Cause::timed_out) break;
    got ? ++received : ++told;
    take_events({});
  }
}
