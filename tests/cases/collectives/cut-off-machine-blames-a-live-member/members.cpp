// After a fault at rank 2 alone, it goes on to a barrier in a fresh context, and has not looked at
// its events yet. The others acknowledge its return, and come to that barrier.
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join().value();
  const int rank = job.world().rank().value;
  if (!job.world().barrier()) return 2;
  std::printf("ready %d %d %d\n", rank, getpid(), int(job.statistics()->agent_process));
  while (access(arguments[1], F_OK) != 0) std::this_thread::sleep_for(10ms);
  if (rank != 2 || std::getenv("CONTROL")) {
    while (const auto event = job.next_event(100ms)) {
      std::printf("rank %d: event about rank %d (%s)\n", rank, event->rank.value,
                  name(event->cause));
      job.acknowledge(*event);
    }
  }
  const Group fresh = job.world().with_context(Context{1}).value();
  if (const auto done = fresh.barrier(); !done) {
    const bool wrong = rank != 2 && done.error().peer.value != 2;
    std::printf("rank %d: %s%s\n", rank, done.error().message().c_str(), wrong ? " WRONG" : "");
  }
  std::this_thread::sleep_for(1s);
  std::puts("done");
}
