// ranks root|length: rank 3 gives a broadcast another root, or another length, than the rest.
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string mistake = std::getenv("CONTROL") ? "" : arguments[1];
  const Job job = Job::join().value();
  const Group world = job.world();
  const int rank = world.rank().value;
  std::vector<int> data(rank == 3 && mistake == "length" ? 4 : 2, rank);
  const Rank root{rank == 3 && mistake == "root" ? 3 : 0};
  if (world.start_broadcast(root, std::span{data}).wait() && !mistake.empty())
    std::printf("wrong: rank %d succeeded, though the %ss differ\n", rank, mistake.c_str());
  (void)world.start_barrier().wait();
  std::puts("through");
}
