// Rank 0 logs a line for each halo that it sends. Rank 1 checks the halos.
#include <algorithm>
#include <cstdio>
#include <orrery/orrery.hpp>
#include <vector>
using namespace orrery;

int main() {
  Job job = Job::join().value();
  const Group world = job.world();
  constexpr int count = 2000;
  std::vector<std::vector<char>> halos(count, std::vector<char>(4096));
  int wrong = 0;
  for (int step = 0; step < 30; ++step) {
    std::vector<Request> requests;
    for (int index = 0; index < count; ++index) {
      auto& halo = halos[index];
      if (world.rank() == Rank{0}) {
        requests.push_back(world.send(Rank{1}, Tag{0}, std::span(halo)));
        std::fprintf(stderr, "step %d: posted halo %d\n", step, index);
      } else {
        requests.push_back(world.receive(Rank{0}, Tag{0}, std::span(halo)));
      }
    }
    if (!wait_all(requests)) return 2;
    for (auto& halo : halos) {
      const auto bad = std::ranges::find_if(halo, [](char byte) { return byte != 0; });
      if (bad != halo.end() && wrong++ == 0) std::printf("a halo holds: %.20s\n", &*bad);
    }
  }
  if (world.rank() == Rank{1}) std::printf("%d wrong halos\n", wrong);
}
