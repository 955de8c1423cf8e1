// Rank 1 sends PILE messages that rank 0 takes only at the end. Then it opens ROUNDS endpoints, one
// after the other. Each sends rank 0 20,000 messages that have no receive, and leaves. The ranks
// meet in a barrier after each.
//
//     husks PILE ROUNDS     prints by how many MB rank 1's agent has grown since the fifth round
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;

static long resident_megabytes(const Job& job) {
  long size = 0, resident = 0;
  std::ifstream("/proc/" + std::to_string(job.statistics()->agent_process) + "/statm") >> size >>
      resident;
  return resident / 256;
}

int main(int, char** arguments) {
  const int pile = std::atoi(arguments[1]), rounds = std::atoi(arguments[2]);
  const Job job = Job::join().value();
  const Group world = job.world();
  const bool sends = world.rank() == Rank{1};
  Address receiver = job.address();
  if (!world.broadcast(Rank{0}, {&receiver, sizeof receiver})) return 2;
  std::vector<Request> piled;
  for (int number = 0; sends && number < pile; ++number)
    piled.push_back(world.send(Rank{0}, Tag{0}, {}));

  long before = 0;
  for (int round = 0; round < rounds; ++round) {
    if (sends) {
      Endpoint endpoint = Endpoint::open().value();
      const Group group = endpoint.group(Context{1}, {&receiver, 1}).value();
      std::vector<Request> requests;
      for (int number = 0; number < 20'000; ++number)
        requests.push_back(group.send_synchronous(Rank{0}, Tag{0}, {}));
      if (!endpoint.leave()) return 2;
    }
    if (!world.barrier()) return 2;
    if (round == 4) before = resident_megabytes(job);
  }
  if (sends) std::printf("grew %ld\n", resident_megabytes(job) - before);

  if (!world.barrier()) return 2;
  for (int number = 0; !sends && number < pile; ++number)
    piled.push_back(world.receive(Rank{1}, Tag{0}, {}));
  return wait_all(piled) ? 0 : 2;
}
