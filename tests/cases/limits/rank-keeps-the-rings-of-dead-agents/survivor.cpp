// One rank sends itself enough to go round its rings, kills its agent, and goes on with the
// successor. It prints how much shared memory it holds after the first and the last of those,
// and how much its address space has grown since the first successor.
#include <signal.h>

#include <cstdio>
#include <fstream>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

static long kilobytes_of(std::string_view field) {
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(field)) return std::atol(line.c_str() + field.size());
  }
  return 0;
}

int main() {
  Job job = Job::join().value();
  const Group world = job.world();
  std::vector<char> out(4096), in(4096);
  long first = 0, address_space = 0;
  for (int round = 0; round <= 15; ++round) {
    if (round > 0 && !std::getenv("CONTROL")) {
      kill(static_cast<pid_t>(job.statistics().value().agent_process), SIGKILL);
      for (bool back = false; !back;) {
        const PeerEvent event = job.next_event(10s).value();
        job.acknowledge(event);
        back = event.change != PeerChange::lost;
      }
    }
    for (int message = 0; message < 1000; ++message) {
      Request requests[] = {world.receive(Rank{0}, Tag{1}, std::span{in}),
                            world.send(Rank{0}, Tag{1}, std::span{out})};
      if (!wait_all(requests)) return 2;
    }
    if (round == 0) first = kilobytes_of("RssShmem:");
    if (round == 1) address_space = kilobytes_of("VmSize:");
  }
  std::printf("%ld %ld %ld\n", first, kilobytes_of("RssShmem:"),
              kilobytes_of("VmSize:") - address_space);
}
