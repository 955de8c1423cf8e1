// Rank 0 sends a word to each other rank in turn, so it needs one link at a time.
#include <cstdio>
#include <orrery/orrery.hpp>

#include "../../descriptors.hpp"

using namespace orrery;

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join().value();
  const Group world = job.world();
  long word = 0;
  // The launcher ends the others when rank 0 exits with a failure.
  while (world.rank() != Rank{0}) pause();
  if (!leave_descriptors(job.statistics()->agent_process, std::stoi(arguments[1]))) return 2;
  for (int peer = 1; peer < world.size(); ++peer) {
    if (const auto sent = world.send(Rank{peer}, Tag{1}, std::span{&word, 1}).wait(); !sent) {
      std::printf("broken: with no fault, %s\n", sent.error().message().c_str());
      _exit(1);
    }
  }
  std::puts("held: every peer was reached");
  _exit(1);
}
