// Rank 1 lowers its agent's limit on open files so that a given number are left. It then receives
// 16 MB from rank 0, which is on another machine.
#include <sys/resource.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <orrery/orrery.hpp>
#include <string>
#include <vector>

#include "../../descriptors.hpp"

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  auto job = Job::join();
  if (!job || !job->world().barrier()) return 2;
  const Group world = job->world();
  std::vector<char> block(16 << 20, 'x');
  if (world.rank().value == 0) {
    Request send = world.send(Rank{1}, Tag{1}, std::span{block});
    std::ignore = send.wait(12s);
    _exit(0);
  }

  if (!leave_descriptors(job->statistics()->agent_process, std::atoi(arguments[1]))) return 2;
  const auto start = Clock::now();
  Request receive = world.receive(Rank{0}, Tag{1}, std::span{block});
  const auto done = receive.wait(10s);
  std::printf("after %ld ms: %s\n", long((Clock::now() - start) / 1ms),
              done ? "arrived" : done.error().message().c_str());
  _exit(0);  // Dropping an unfinished request could wait.
}
