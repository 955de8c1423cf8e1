// All ranks send to rank 0 at once, which waits with a wildcard and answers each.
#include <cstdio>
#include <orrery/orrery.hpp>
#include <vector>

#include "../../descriptors.hpp"

using namespace orrery;

void require(const auto& result) {
  if (result) return;
  std::printf("broken: with no fault, %s\n", result.error().message().c_str());
  _exit(1);
}

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join().value();
  const Group world = job.world();
  const bool gathers = world.rank() == Rank{0};
  if (gathers && !leave_descriptors(job.statistics()->agent_process, std::stoi(arguments[1])))
    return 2;
  require(world.barrier());
  for (const std::size_t length : {8, 300000, 8}) {
    std::vector<char> message(length);
    if (!gathers) {
      require(world.send(Rank{0}, Tag{1}, std::span{message}).wait());
      require(world.receive(Rank{0}, Tag{2}, std::span{message}).wait());
      continue;
    }
    for (int peer = 1; peer < world.size(); ++peer)
      require(world.receive(any_source, Tag{1}, std::span{message}).wait());
    // The others wait for longer than a stall may last, and so probe their links.
    if (length > 8) sleep(6);
    for (int peer = 1; peer < world.size(); ++peer)
      require(world.send(Rank{peer}, Tag{2}, std::span{message}).wait());
  }
  // The launcher ends the others when rank 0 exits with a failure.
  while (!gathers) pause();
  std::puts("held: every peer was heard and answered");
  _exit(1);
}
