// Rank 0 sends 4 MB in small messages to each other rank, all at once.
#include <cstdio>
#include <orrery/orrery.hpp>
#include <vector>

#include "../../descriptors.hpp"

using namespace orrery;

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Job job = Job::join().value();
  const Group world = job.world();
  const std::vector<std::byte> bytes(4096);
  // The launcher ends the others when rank 0 exits with a failure.
  while (world.rank() != Rank{0}) pause();
  if (!leave_descriptors(job.statistics()->agent_process, std::stoi(arguments[1]))) return 2;
  std::vector<Request> sends;
  for (int round = 0; round < 1000; ++round) {
    for (int peer = 1; peer < world.size(); ++peer)
      sends.push_back(world.send(Rank{peer}, Tag{1}, std::span{bytes}));
  }
  for (Request& send : sends) {
    if (const auto sent = send.wait(); !sent) {
      std::printf("broken: with no fault, %s\n", sent.error().message().c_str());
      _exit(1);
    }
  }
  std::puts("held: every peer was reached");
  _exit(1);
}
