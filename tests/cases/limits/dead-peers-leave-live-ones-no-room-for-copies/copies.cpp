// Rank 0 makes buffer-only sends to each of the ranks from 2 on until it is refused, and then one
// of 1 MB to rank 1. Those others have stopped, unless there is an argument.
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main(int count, char**) {
  const Job job = Job::join().value();
  const Group world = job.world();
  std::vector<char> block(1 << 20);
  std::vector<pid_t> processes(world.size());
  const pid_t own = getpid();
  world.allgather(std::as_bytes(std::span{&own, 1}), std::as_writable_bytes(std::span{processes}))
      .value();
  if (world.rank() != Rank{0}) {
    while (world.receive(Rank{0}, Tag{}, std::span{block}).wait()) continue;
    _exit(0);
  }
  std::this_thread::sleep_for(200ms);
  for (int peer = 2; peer < world.size(); ++peer) {
    if (count == 1) kill(processes[peer], SIGSTOP);
    for (int sent = 0; sent < 1000; ++sent) {
      if (!world.send_buffered(Rank{peer}, Tag{}, std::span{block}.first(300 << 10))) break;
    }
  }
  std::this_thread::sleep_for(500ms);
  const Result<> sent = world.send_buffered(Rank{1}, Tag{}, std::span{block});
  std::printf("verdict: %s\n", sent ? "success" : sent.error().message().c_str());
  std::fflush(stdout);
  for (int peer = 2; peer < world.size(); ++peer) kill(processes[peer], SIGCONT);
  _exit(0);
}
